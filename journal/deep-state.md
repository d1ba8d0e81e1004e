# A node that holds a fifth of the customer's keys

## The problem

The benchmark's hardest state was [an aged cluster](aged-state.md) with 2 GiB a node. Such a node has 450 to 700 MB for records, so its cost is mostly that of evicting and loading again.
A node of Tallowmere's has the opposite problem: its regular keys all fit, but there are hundreds of millions, each with up to 30 days of buckets.
No case measured that, so speed work would have been aimed at the wrong costs. No case sent an outcome either, or called the Go client as an ordinary program does.

## Options

| way | result |
| --- | --- |
| age a cluster at the true rate | 143 billion events for one month. The aging plays about 300,000 a second, so that is over five days |
| import one event for each key | the records would be single events, which are smaller and cheaper than a regular key's |
| a prototype: a switch in the node, which fills its RAM with made-up records | it gave 16.5 µs an event for 207 million keys. No run had those records, so it couldn't evict, restart or lose a node, and it needs a changed binary |
| **write the base's files, and start unchanged nodes on them** | it works for any release that reads the format, and a node that is killed comes back as it really would |

## The method

The benchmark founds a cluster with the binary under test, erases 40,000 cards, and stops it. `internal/testing/deep` then writes a base, and links it into each replica in place of its runs.
The nodes start, and load their regular keys as after any restart.

- **Keys.** 60 million cards, 40 million accounts, 12 million devices, 10 million IPs and 100 million emails. The load draws from just those.
- **Histories.** A key has the rate of its counterpart among all of Tallowmere's keys, at 55,000 events/s. Keys of about equal rank share up to 256 random histories. A key whose history is empty is left out.
- **Single events** are written in the long form. A node that has run for long has them in RAM, and one that starts would leave them on disk.
- **Checks.** Every answer is checked as in any run. Each card has an auth in the base, so a lost record shows. Afterwards `explain` recounts, from the log, some of the keys that each run created.

## What it leaves out

- **Pairs and members.** The base has no pair of device and merchant, and no member of a distinct count. So the customer's loads of week-old pairs from the disk are missing.
- **Ids.** The id files start empty, where Tallowmere's node asks filters of 84 GB.
- **The page cache.** The replicas share the base's files, and the cache holds them.
- **A whole audit** would take the base for a wrong count, and repair it away. The recount asks one replica.
