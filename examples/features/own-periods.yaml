# Limits over periods that differ by customer, and the card schemes' rules on repeated payments.
fields:
  card: key
  email: email
  domain: { domain: email }
  iin: label
  bin: { prefix: iin, length: 6 }
  mcc: label
  amount: integer

features:
  - name: card_spend_32d
    description: Calls choose a day in the customer's zone, a week from any weekday, a billing month or an earlier period from it.
    events: [auth]
    by: [card]
    window: 32d
    bucket: 15m # which divides every zone's offset
    sum: amount
  - { name: card_spend_this_year, events: [auth], by: [card], window: year, timezone: America/New_York, sum: amount }

  # Each merchant sets its own number of minutes.
  - { name: email_uses_24h, events: [auth], by: [email], window: 24h, bucket: 1m }

  - { name: card_same_amount_30d, events: [auth], by: [card, amount], place_by: card, window: 30d }
  - { name: bin_cards_1h, events: [auth], by: [bin], window: 1h, distinct: card }
  - { name: domain_emails_1h, events: [auth], by: [domain], window: 1h, distinct: email }
  - name: card_travel_spend_7d
    events: [auth]
    by: [card]
    window: 7d
    sum: amount
    where: { any: [{ mcc: { from: "3000", to: "3999" } }, { mcc: ["4511", "7011"] }] }
