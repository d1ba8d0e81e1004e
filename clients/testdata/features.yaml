fields: { card: key, device: key, amount: integer, status: label, online: label, rev: revision,
  a: key, b: key, c: key, d: key, e: key, f: key, g: key, h: key, i: key, j: key, k: key, l: key }
features:
  - { name: auths, events: [auth], by: [card], window: 1h }
  - { name: spend, events: [auth], by: [card], window: 1h, sum: amount, revisions: latest, where: { status: [spent] } }
  - { name: online_auths, events: [auth], by: [card], window: 1h, where: { online: [true] } }
  - { name: device_auths, events: [auth], by: [device], window: 1h }
  - { name: largest_ever, events: [auth], by: [card], window: lifetime, max: amount }
  # The TypeScript library looks for this name in a reply's text.
  - { name: value, events: [auth], by: [card], window: 1h, max: amount }
