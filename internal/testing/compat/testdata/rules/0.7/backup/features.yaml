retention: lean
fields:
  "card": key
  "device": key
  "email": email
  "amount": integer
  "status": label
  "rev": revision
  "bin": {prefix: card, length: 4}
  "domain": {domain: email}
  "shop": key
features:
  - {name: "auths", events: [auth], by: [card], window: 7d}
  - {name: "spend", events: [auth], by: [card], window: 7d, sum: amount, revisions: latest, where: {status: ["captured", "pending"]}}
  - {name: "previous", events: [auth], by: [card], window: 7d, last: amount, nth: 2}
  - {name: "familiar", events: [auth], by: [card], window: 7d, same: device, of_last: 5}
  - {name: "largest", events: [auth], by: [card], window: lifetime, max: amount}
  - {name: "pair_auths", events: [auth], by: [card, device], window: 1h, place_by: device}
  - {name: "bin_auths", events: [auth], by: [bin], window: 24h}
  - {name: "domain_auths", events: [auth], by: [domain], window: 24h}
  - {name: "logins", events: [login], by: [device], window: 1h}
  - {name: "shop_auths", events: [auth], by: [shop], window: 24h}
