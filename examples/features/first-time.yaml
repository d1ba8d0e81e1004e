# Rules that ask whether something has ever happened. The log keeps two days or so, but these features never forget.

fields:
  card: key
  customer: key
  merchant: key
  country: label
  mcc: label
  amount: integer
  outcome: label
  code: label # the issuer's response code
  advice: label # and its advice to the merchant

features:
  # Each is null the first time that the two meet.
  - { name: card_country_first_seen, events: [auth], by: [card, country], place_by: card, window: lifetime, first_seen: true, exclude_current: true }
  - { name: card_mcc_first_seen, events: [auth], by: [card, mcc], place_by: card, window: lifetime, first_seen: true, exclude_current: true }
  - { name: card_merchant_first_seen, events: [auth], by: [card, merchant], place_by: card, window: lifetime, first_seen: true, exclude_current: true }
  - { name: customer_card_first_seen, events: [auth], by: [customer, card], place_by: card, window: lifetime, first_seen: true, exclude_current: true }

  - { name: card_first_seen, events: [auth], by: [card], window: lifetime, first_seen: true }
  - { name: card_largest_before, events: [auth], by: [card], window: lifetime, max: amount, exclude_current: true }
  - { name: card_last_approval, events: [auth_outcome], reply_to: [auth], by: [card], window: lifetime, last_seen: true, where: { outcome: [approved] } }

  # Anything but null means that the issuer has told this merchant never to try the card again.
  - name: card_merchant_told_to_stop
    events: [auth_outcome]
    reply_to: [auth]
    by: [card, merchant]
    place_by: card
    window: lifetime
    last_seen: true
    where: { any: [{ code: ["04", "07", "12", "14", "15", "41", "43", "46", "57", R0, R1, R3] }, { advice: ["03", "21"] }] }
