# The fault test's features. Their windows and buckets are short, so that a brief run sees events
# leave windows and buckets close, on the request path and on the streaming path.

fields:
  card: key
  device: key
  merchant: key
  ip: ip
  amount: integer
  outcome: label
  status: label
  rev: revision

features:
  - { name: card_auths_10s, events: [auth], by: [card], window: 10s }
  - { name: card_auths_10m, events: [auth], by: [card], window: 10m }
  - { name: card_auths_30d, events: [auth], by: [card], window: 30d }
  - { name: card_spend_1m, events: [auth], by: [card], window: 1m, sum: amount }
  - { name: card_spend_15m, events: [auth], by: [card], window: 15m, bucket: 10s, sum: amount }
  - { name: card_declines_1h, events: [auth], by: [card], window: 1h, where: { outcome: [declined] } }
  - { name: card_net_spend_1h, events: [auth], by: [card], window: 1h, sum: amount, revisions: latest, where: { status: [pending, captured] } }
  - { name: card_last_amounts_1m, events: [auth], by: [card], window: 1m, sum: amount, revisions: latest }
  - { name: card_last_amount_1m, events: [auth], by: [card], window: 1m, last: amount }
  - { name: card_third_net_amount_1h, events: [auth], by: [card], window: 1h, last: amount, nth: 3, revisions: latest, where: { status: [pending, captured] } }
  - { name: card_device_of_last_5, events: [auth], by: [card], window: 1h, same: device, of_last: 5 }
  - { name: card_largest_ever, events: [auth], by: [card], window: lifetime, max: amount }

  - { name: device_events_15m, events: [auth, login], by: [device], window: 15m, bucket: 10s }
  - { name: device_cards_1m, events: [auth], by: [device], window: 1m, distinct: card }
  - { name: device_cards_1h, events: [auth], by: [device], window: 1h, distinct: card }
  - { name: device_paid_cards_1h, events: [auth], by: [device], window: 1h, distinct: card, revisions: latest, where: { status: [captured] } }
  - { name: device_first_seen, events: [auth, login], by: [device], window: lifetime, first_seen: true }
  - { name: device_last_seen, events: [auth, login], by: [device], window: lifetime, last_seen: true }

  - { name: ip_events_1m, events: [auth, login], by: [ip], window: 1m }
  - { name: ip_logins_24h, events: [login], by: [ip], window: 24h }

  - { name: device_merchant_spend_7d, events: [auth], by: [device, merchant], window: 7d, sum: amount }
