fields:
  "card": key
  "device": key
  "account": key
  "merchant": key
  "ip": ip
  "email": email
  "amount": integer
  "country": label
features:
  - {name: "card_auths_1m", events: [auth], by: [card], window: 1m}
  - {name: "card_auths_1h", events: [auth], by: [card], window: 1h}
  - {name: "card_auths_30d", events: [auth], by: [card], window: 30d}
  - {name: "card_spend_24h", events: [auth], by: [card], window: 24h, sum: amount}
  - {name: "account_logins_1m", events: [login], by: [account], window: 1m}
  - {name: "account_logins_1h", events: [login], by: [account], window: 1h}
  - {name: "account_logins_30d", events: [login], by: [account], window: 30d}
  - {name: "device_events_1m", events: [auth, login], by: [device], window: 1m}
  - {name: "device_events_24h", events: [auth, login], by: [device], window: 24h}
  - {name: "device_cards_10m", events: [auth], by: [device], window: 10m, distinct: card}
  - {name: "device_accounts_10m", events: [login], by: [device], window: 10m, distinct: account}
  - {name: "ip_events_1m", events: [auth, login], by: [ip], window: 1m}
  - {name: "ip_events_1h", events: [auth, login], by: [ip], window: 1h}
  - {name: "ip_accounts_10m", events: [login], by: [ip], window: 10m, distinct: account}
  - {name: "email_events_24h", events: [auth, login], by: [email], window: 24h}
  - {name: "email_logins_10m", events: [login], by: [email], window: 10m}
  - {name: "device_merchant_events_10m", events: [auth, login], by: [device, merchant], window: 10m, place_by: device}
  - {name: "device_merchant_auths_7d", events: [auth], by: [device, merchant], window: 7d, place_by: device}
