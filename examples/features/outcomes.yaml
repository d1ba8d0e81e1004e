# Declines and failed logins. The outcome is known only after the score, so it is added by sending the same id again.

fields:
  card: key
  account: email
  amount: integer # minor units
  outcome: label

features:
  - { name: card_attempts_1h, events: [auth], by: [card], window: 1h }
  - { name: card_declines_1h, events: [auth], by: [card], window: 1h, where: { outcome: [declined] } }
  - { name: card_spend_24h, events: [auth], by: [card], window: 24h, sum: amount, where: { outcome: [approved] } }
  - { name: card_last_decline_30d, events: [auth], by: [card], window: 30d, last_seen: true, where: { outcome: [declined] } }

  - { name: account_logins_10m, events: [login], by: [account], window: 10m }
  - { name: account_failures_10m, events: [login], by: [account], window: 10m, where: { outcome: [wrong_password, wrong_code] } }
