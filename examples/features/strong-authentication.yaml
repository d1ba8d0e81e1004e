# Limits on payments that skip strong authentication: so many, or so much, since the cardholder last passed it.

fields:
  card: key
  amount: integer # minor units
  outcome: label

features:
  - name: card_exempt_payments
    events: [payment]
    by: [card]
    window: 400d
    reset_on: &authenticated { events: [authentication], where: { outcome: [passed] } }
  - { name: card_exempt_spend, events: [payment], by: [card], window: 400d, sum: amount, reset_on: *authenticated }
  - { name: card_spend_today, events: [payment], by: [card], window: day, timezone: Europe/Berlin, sum: amount }
