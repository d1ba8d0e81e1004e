# Account lockout: failures since the last good login, which support can also clear.

fields:
  account: key
  outcome: label # ok, wrong_password, wrong_code, or unlocked from support

features:
  - name: account_failures_24h
    events: [login]
    by: [account]
    window: 24h
    where: { outcome: [wrong_password, wrong_code] }
    reset_on: { events: [login, support], where: { outcome: [ok, unlocked] } }
  # In the reply to a good login, the failures that led up to it
  - name: account_failures_before_24h
    events: [login]
    by: [account]
    window: 24h
    where: { outcome: [wrong_password, wrong_code] }
    reset_on: { events: [login], where: { outcome: [ok] } }
    exclude_current: true
