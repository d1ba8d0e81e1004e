# A payment's life: tips, partial captures, reversals, expiry and fraud labels. Each is a revision of the payment's outcome.

fields:
  card: key
  device: key
  merchant: key
  amount: integer # minor units
  status: label # approved, captured, declined, reversed or expired
  fraud: label # true or false, once it is known
  rev: revision

features:
  - { name: card_attempts_30d, events: [auth], by: [card], window: 30d }

  # Spend limits, net of whatever was reversed or has expired.
  - { name: card_spend_today, events: [auth_outcome], reply_to: [auth], by: [card], window: day, sum: amount, revisions: latest, where: &spent { status: [approved, captured] } }
  - { name: card_spend_month, events: [auth_outcome], reply_to: [auth], by: [card], window: month, sum: amount, revisions: latest, where: *spent }
  - { name: card_spend_30d, events: [auth_outcome], reply_to: [auth], by: [card], window: 30d, sum: amount, revisions: latest, where: *spent }
  - { name: card_payments_30d, events: [auth_outcome], reply_to: [auth], by: [card], window: 30d, revisions: latest, where: *spent }

  # Fraud labels, which come weeks later and may be withdrawn. The scorer divides the last two for a fraud rate.
  - { name: device_frauds_90d, events: [auth_outcome], reply_to: [auth], by: [device], window: 90d, revisions: latest, where: &fraud { fraud: [true] } }
  - { name: merchant_fraud_90d, events: [auth_outcome], reply_to: [auth], by: [merchant], window: 90d, sum: amount, revisions: latest, where: *fraud }
  - { name: merchant_spend_90d, events: [auth_outcome], reply_to: [auth], by: [merchant], window: 90d, sum: amount, revisions: latest, where: *spent }
