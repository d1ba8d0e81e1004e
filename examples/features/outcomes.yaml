# Declines, failed logins and chargebacks. Each outcome is an event of its own, and reply_to puts its features in the next attempt's reply.

fields:
  card: key
  account: email
  amount: integer # minor units
  outcome: label

features:
  - { name: card_attempts_1h, events: [auth], by: [card], window: 1h }
  - { name: card_attempts_30d, events: [auth], by: [card], window: 30d }

  - { name: card_declines_1h, events: [auth_outcome], reply_to: [auth], by: [card], window: 1h, where: &declined { outcome: [declined] } }
  - { name: card_declines_30d, events: [auth_outcome], reply_to: [auth], by: [card], window: 30d, where: *declined }
  - { name: card_last_decline_30d, events: [auth_outcome], reply_to: [auth], by: [card], window: 30d, last_seen: true, where: *declined }
  - { name: card_spend_24h, events: [auth_outcome], reply_to: [auth], by: [card], window: 24h, sum: amount, where: { outcome: [approved] } }

  - { name: card_chargebacks_90d, events: [chargeback], by: [card], window: 90d }
  - { name: card_charged_back_90d, events: [chargeback], by: [card], window: 90d, sum: amount }

  - { name: account_logins_10m, events: [login], by: [account], window: 10m }
  - { name: account_failures_10m, events: [login_outcome], reply_to: [login], by: [account], window: 10m, where: { outcome: [wrong_password, wrong_code] } }
