# Kinds, filters and replies

**Problem.** Tried as a fraud team would, the feature file couldn't say "attempts under 2.00" or "anything but approved", a payment couldn't learn its card's chargebacks without a second call,
and a merchant category that was sent as a number was a bad value. An outcome that was sent without its keys got 200 and counted nowhere. Only the chosen options below were built.

## One table of kinds

Code compared kinds by their order: whatever came after `first_seen` was stored as a time and served as an age. Each kind is now a row that says what it takes from an event and how it combines those.
`min` then took one row, and three lines in the audit. The audit doesn't read the table, since it would agree with a mistake there.

## `reply_to`

| option | verdict |
| --- | --- |
| A read beside the write, joined in the coordinator | The other key's shard logs nothing. But a call would have parts of two kinds, in retries, recalls, overload and upgrades |
| The write's row names the family, and no feature counts it | Chosen. An event that fails a filter is such a row already, so no replica, format or protocol changed |

The price is that the key's shard logs a row, and that the event is `stored` only once that shard has it too. Imports and backfills go by the types that count, and pay nothing.

`reply_to` is no part of what makes two features the same. Otherwise adding it to a 90-day feature would have taken that out of service for a backfill.

## `features` on an event

It only filters the reply. The row has to name every family anyway, and a replica reads a key in the same touch that counts it.
A feature that is named and doesn't apply is left out. An empty list means all, as in a read, since gRPC can't tell it from none.

## The warning

Every event that counts nowhere gets one, but only some are mistakes: a good login counts nowhere if only failures are counted. So the metric has the cause, and the alert is only for a missing field.
An event that some feature without a filter counts is settled by the masks that planning the reply has at hand. Only the others are decoded again.

## `avg` and `stddev`

| option | verdict |
| --- | --- |
| A running mean and variance, in floating point | It depends on the order of events, so replicas would differ, and a displaced copy couldn't be taken back exactly |
| Hidden counts and sums, combined by the coordinator | No change to records. But a figure on the wire has 64 bits and the squares need 112, so one `stddev` would fill six of its family's eight places |
| More series in the record: a count, a sum, and the squares in six parts of 22 bits | Chosen. They add up, expire and merge like any other, and no amounts can wrap them |

Ordinary amounts are worked out in 128 bits, and the rest in big integers. A test holds the two to each other. The audit can't compare rounded values, since its checksums must add up, so it compares the three sums.

Counting an event on a key with 24 full buckets and reading it back took 0.38 µs for a `sum`, 0.53 for an `avg`, 1.1 for a `stddev` and 1.4 for a `min`, in one run on a busy machine, with no allocation.
A `sum` took 232 to 306 ns after this change and 242 to 316 before it, in five runs each.

## `exclude_current`

Reading before counting is wrong for a retry, which was counted already, and for a key that is read again for its cover. Subtracting the event's own amount is wrong when another copy is the one that counts.
So the id index, which knows the counted copy, names it, and the worker reads the key again as if that were taken back. An extreme's next best steps in. A member stays if it has another event in the window.

The property test found that the counted copy's member may not be in RAM, so it is now loaded like those of a displaced copy. It also showed a second try to be wrong.
We wanted a copy from before an erasure to exclude a later copy of its id too. But the index fetches no older copies for an erased row, so it named a copy that had never counted, and `last_seen` was too old. An erased copy now excludes nothing.

## Calendar windows

| option | verdict |
| --- | --- |
| One bucket for each local period | The smallest records. But records, runs, the audit and exports all take a bucket's start to be a multiple of its length |
| Even buckets that divide every offset, and a window that starts at another one | Chosen. Only the function that gives a window's first bucket changed. A month in Kathmandu has up to 2,976 buckets, which is within what a sliding window may have |

Nodes must agree on a zone's rules, and neither a machine's files nor a release's copy are the same everywhere. So the definitions hold the zone's changes for 52 fixed years, which is about 2 KB for a feature.
The price is that a change in the law doesn't reach a feature that exists.

## An outside model of the rules

A script that shares no code with the product worked out 14 features from the documented rules. They mixed filters, statistics, `exclude_current`, resets, calendar days and `reply_to`.
It sent 1,500 events with differing copies over HTTP to two shards, and compared every reply. It then compared reads after a backfill, a recompute, an erasure and a switch to a standby, `explain --at`, and a backtest of the export.

All of those agreed, but for replies in one case that the manual hadn't settled: the event's earliest copy lies before the window, and the reply must include it all the same.
The model took the earliest copy's amount and time, and the product takes those of the copy in hand. A reset still goes by the earliest. We first wrote that into the manual, but it contradicts the rule that the earliest copy counts, so it is now a known bug.
The fix isn't built. A verdict would carry the earliest copy of each unseen feature, as it does for `exclude_current`, and the worker would load that copy's member. The checkers that accept today's reply must change with it.

The same kinds were timed in backtests of 200,000 rows: on many keys, on one, on one with events up to a day late, and on one with many differing copies.
With up to 10,080 buckets, a row took 4.5 to 12.6 µs of CPU on busy cores, against 4.7 to 6.7 for a plain count. Nothing stood out until they were [timed on a cluster](kinds-speed.md).
