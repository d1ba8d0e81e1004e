fields:
  card: key
  merchant: key
  email: email
  ip: ip
  network: { network: ip }
  amount: integer
  outcome: label

features:
  - { name: auths_1m, events: [auth], by: [card], window: 1m }
  - { name: auths_10m, events: [auth], by: [card], window: 10m }
  - { name: auths_1h, events: [auth], by: [card], window: 1h }
  - { name: auths_2h, events: [auth], by: [card], window: 2h, bucket: 1h }
  - { name: auths_30d, events: [auth], by: [card], window: 30d }
  - { name: spend_10m, events: [auth], by: [card], window: 10m, sum: amount }
  - { name: spend_24h, events: [auth], by: [card], window: 24h, sum: amount }
  - { name: merchants_10m, events: [auth], by: [card], window: 10m, distinct: merchant }
  - { name: merchants_24h, events: [auth], by: [card], window: 24h, distinct: merchant }
  - { name: declines_1h, events: [auth], by: [card], window: 1h, where: { outcome: [declined, blocked] } }
  - { name: largest_24h, events: [auth], by: [card], window: 24h, max: amount }
  - { name: first_seen_24h, events: [auth], by: [card], window: 24h, first_seen: true }
  - { name: last_decline_24h, events: [auth], by: [card], window: 24h, last_seen: true, where: { outcome: [declined] } }
  - { name: pair_auths_1h, events: [auth], by: [card, merchant], window: 1h }

  - { name: email_events_1h, events: [auth, login], by: [email], window: 1h }
  - { name: ip_events_1h, events: [auth, login], by: [ip], window: 1h }
  - { name: network_events_1h, events: [auth, login], by: [network], window: 1h }
