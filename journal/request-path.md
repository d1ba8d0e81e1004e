# The request path: any two of three, with no leader

**Superseded** by [cover](cover.md), in place of lists and settle mode, and by [the id index](id-index.md), in place of copies on each key. Families and the sender's mark stand.

## The problem

An answer needs a sync on a majority and must count every acknowledged event, within 2 ms, also in the second when a node dies.
Through a leader that is two network round trips, and an election's pause whenever the leader is the one that died.

## Two steps

The system was first built in settle mode alone: each replica stores the event and waits until Raft has applied all that it had pending.
That is the tag `baseline`, commit **4b96473e0b4ca605546279da14346c3b670f6738**. The next commit made the leaderless path the default, and
changed only the coordinator. Settle mode stayed as the fallback, and [for a time](strict.md) as `strict`.

Run in turn, three times each for 6 s on an empty cluster of 18 cores (medians; the leaderless build is `75101ae`, and has the later speed work too):

| offered/s | build | p50 ms | p99 ms | `ok` | CPU µs an event |
| --- | --- | --- | --- | --- | --- |
| 5,811 | settle mode | 17.4 | 62.2 | all | 1,816 |
| 5,811 | leaderless | 1.00 | 2.08 | all | 447 |
| 23,811 | settle mode | | | 0.5% | |
| 23,811 | leaderless | 1.09 | 2.29 | all | 148 |

To set the speed work aside, compare `strict`, which was settle mode in the same build: at 53,811/s its p99 was 98 ms, against 2.4 to 2.8.

Settle mode loses by more than its extra round trip. Every request makes each of its five shards order and sync at once, so one event costs up to
15 log syncs besides the 3 of the write-ahead logs, and one disk gives about 25,000 a second in all. The leaderless path lets the logs batch for 40 ms.

## Lists, and what we considered instead

Each reply carries the key's pending and recent copies, because two replicas can each lack a different event. That is quadratic in a key's rate.

| option | why not |
| --- | --- |
| The larger of the two counts | wrong, and the simulator catches it when it is planted |
| A digest of each replica's set, and lists only on a mismatch | with several coordinators a hot key mismatches nearly always, so an attack would always pay a second round trip |
| List only the copies that the other replica isn't known to hold | the other's snapshot can predate its copy, so it needs positions, and then a recent list of its own |
| A version vector for each coordinator | distinct counts and retries through another coordinator don't fit in it |
| **Lists, kept short** | chosen |

Three things keep them short. The coordinator names an index that the replicas have all applied, so `recent` is nearly always empty. A key with 24 pending
copies has its shard order at once. And a hot key's lists go once a frame ([counting-speed.md](counting-speed.md)).

**A wrong guess.** When the first load test collapsed at 50,000 events/s we blamed the lists, and nearly built the digest scheme. Counters showed no fallbacks in the first
five seconds: the load generator's own checker was the bottleneck. [speed.md](speed.md) has that.

## Families instead of migrations

Features with the same key are stored together as a family, which never changes. The alternative, one record for each key with a mask of today's counters,
needs every record rewritten when a feature is added. With families a new feature is a new key space, filled from the log, at the price of one more key an event.

## Keeping every copy

A key keeps each copy of each id for the window plus the id memory. The first design kept short fingerprints and confirmed a match against the log. Keeping the copies
costs more disk, but applying an entry never reads the log, an import of any age needs no separate deduplication, and chains of copies come out the same in any order.

## Whole events

Logging the whole event on each of its shards would let any of them forward it, but is about 540 bytes an event on a replica against 310 with slim rows (by arithmetic).
So only unconfirmed events are logged whole. The trap is feedback: a slow cluster confirms late, forwards more, and gets slower. With 25 ms of patience, an overloaded node
forwarded up to 99% of its rows. Patience is now 250 ms, a late row doesn't hold up those behind it, and a delivery waits another 250 ms for the confirmation.

## The duplicate flag

`duplicate` began as a guess from what a replica had seen: "this very copy was here before". A coordinator's resend finds its own copy, so resends were exempt, and the fault
test then found real retries called new in 14 of 16 seeds.

| option | result |
| --- | --- |
| Exempt resends | false for a real retry, about 4 in 10,000 under faults |
| Don't exempt them | true for a new id whenever a reply is lost |
| Compare log indexes or times | only narrows the window: after a restart nothing says when a copy came |
| Document the limit and excuse it in the fault test | a patch was written, and rejected: it would have made the test less strict |
| **Mark each call's copy with a random sender** | exact, and removed three special cases |

A rarer case was left: a write that a majority stored, but whose keys couldn't be read in time, said `stored` and `duplicate: false`. An independent check met it about once in a million
writes under faults. We first documented that, and loosened one checker to match; both were undone. Such a write is now `unknown`, which costs its caller a retry.

The sender costs 4 bytes a copy, and an identical retry is now logged again. Only the first two copies that differ in nothing else are kept, so replaying one id can't make its key slower.
