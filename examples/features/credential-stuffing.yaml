# Credential stuffing: leaked passwords are tried on many accounts, from many addresses.

fields:
  account: email
  device: key
  ip: ip
  network: { network: ip }
  provider: { network: ip, v4_bits: 16, v6_bits: 48 }

features:
  - { name: ip_accounts_10m, events: [login], by: [ip], window: 10m, distinct: account }
  - { name: network_accounts_10m, events: [login], by: [network], window: 10m, distinct: account }
  - { name: provider_logins_1m, events: [login], by: [provider], window: 1m }
  - { name: account_networks_24h, events: [login], by: [account], window: 24h, distinct: network }
  - { name: account_device_first_seen_90d, events: [login], by: [account, device], window: 90d, first_seen: true }
