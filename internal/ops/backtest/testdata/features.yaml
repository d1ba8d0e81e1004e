fields: {card: key, device: key, amount: integer, outcome: label}
features:
  - {name: auths, events: auth, by: card, window: 1m}
  - {name: declines, events: auth, by: card, window: 1h, where: {outcome: {not: [approved]}}, reply_to: [quote]}
  - {name: spend, events: auth, by: card, window: day, timezone: Europe/London, sum: amount}
  - {name: most, events: auth, by: card, window: 24h, max: amount}
  - {name: least, events: auth, by: card, window: 1h, min: amount, where: {amount: {ge: 100}}}
  - {name: usual, events: auth, by: card, window: 24h, avg: amount, exclude_current: true}
  - {name: spread, events: auth, by: card, window: 1h, stddev: amount}
  - {name: first, events: [auth, login], by: card, window: 1h, first_seen: true}
  - {name: previous, events: [auth, login], by: card, window: 24h, last_seen: true, exclude_current: true}
  - {name: cards, events: [auth, login], by: device, window: 10m, distinct: card}
  - {name: other_cards, events: auth, by: device, window: 1h, distinct: card, exclude_current: true}
  - {name: fine, events: auth, by: device, window: 24h, bucket: 10s, max: amount, exclude_current: true}
  - {name: unverified, events: auth, by: card, window: 24h, sum: amount, reset_on: {events: login, where: {outcome: [approved]}}}
  - {name: streak, events: [auth, login], by: card, window: 1h, exclude_current: true, reset_on: {events: login, where: {outcome: [approved]}}}
  - {name: pairs, events: login, by: [card, device], window: 7d}
