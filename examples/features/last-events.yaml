# Rules about a key's last few events: impossible travel, and a login from somewhere unfamiliar.

fields:
  card: key
  account: key
  device: key
  ip: ip
  country: label
  outcome: label
  lat: integer # millionths of a degree. Send both or neither
  lon: integer

features:
  # Where and when the card was used before this payment. The caller works out the distance and the speed.
  - { name: card_previous_lat, events: [auth], by: [card], window: 7d, last: lat, exclude_current: true }
  - { name: card_previous_lon, events: [auth], by: [card], window: 7d, last: lon, exclude_current: true }
  - { name: card_previous_ago, events: [auth], by: [card], window: 7d, last_seen: true, exclude_current: true,
      where: { lat: { ge: -90000000 } } } # so that it too passes over payments without a place

  # The same for an account's last good login.
  - { name: account_previous_lat, events: [login], by: [account], window: 30d, last: lat, exclude_current: true, where: { outcome: [ok] } }
  - { name: account_previous_lon, events: [login], by: [account], window: 30d, last: lon, exclude_current: true, where: { outcome: [ok] } }
  - { name: account_previous_ago, events: [login], by: [account], window: 30d, last_seen: true, exclude_current: true,
      where: { outcome: [ok], lat: { ge: -90000000 } } }

  # How many of the account's last good logins had this one's device, address or country. 0 means that it is unfamiliar.
  - { name: account_device_of_last_20, events: [login], by: [account], window: 90d, same: device, of_last: 20, exclude_current: true, where: { outcome: [ok] } }
  - { name: account_ip_of_last_50, events: [login], by: [account], window: 90d, same: ip, of_last: 50, exclude_current: true, where: { outcome: [ok] } }
  - { name: account_country_of_last_10, events: [login], by: [account], window: 90d, same: country, of_last: 10, exclude_current: true, where: { outcome: [ok] } }
