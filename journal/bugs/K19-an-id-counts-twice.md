# K19: a replay after a day counts twice

**Found** in the list of known bugs, and shown on real processes by an earlier tester. **Fixed.**

**How it showed.** With the default features, an event from 25 hours ago was sent again without a `time`. The 30-day count read `ok` 2.

**Cause.** One id memory of 24 hours served every feature, so the second copy started a new event while the first was still in the window.

**Fix.** Each feature has its own id memory: the greater of 24 hours and its window plus its bucket, and five minutes more. Chains were already kept for each counter, so only their length changed.
The audit, `explain`, the backfill, the import's choice of keys and the manual's recount follow it. A window that is added later gets the logged copies by backfill, and chains them by its own memory.
A file that sets `id_memory` keeps its meaning, which the map now records. A stored 24h counts as unset, and such a cluster still takes a file that says 24h, since the manual's example did.
The manifest's version went up, so an upgrade counts the log again.

The checkers of the simulator, the fault test and `load` needed no change: they send an id's copies within 24 hours, and take them for one event. The counters' property test now runs under both rules.

**Wrong guesses.**

- *The window plus its bucket is enough.* A value also spans the minute by which an event may be dated ahead. And the reply to a copy of almost 24 hours ago includes that copy, beside one that is dated ahead, even in a window of a minute. Hence the five minutes, on the 24 hours too.
- *What the log is kept for is what it has.* The backfill and `--complete` worked out how far back the log is whole from its retention. That doubled with this fix, but an upgraded log is no longer than it was, so a 45-day window would have been `ok` with 32 days in it.
  They now go by the longest window and bucket, as before in effect. On an upgraded cluster a new 45d feature read `backfilling`, and a new 20d one `ok`.
- *`Retention` may miss a hidden feature*, which was a lead. It doesn't: a family's longest window includes them. A test now says so.

**Cost**, with a longest window of 30 days:

| | before | after |
| --- | --- | --- |
| the log is kept for | 32 days | 62 days |
| 70 days of 20,000 events, imported on real nodes: rows kept | 640,000 | 1,240,000 |
| a replica's log and runs after that | 58 and 27 MiB | 112 and 37 MiB |
| a store after 75 simulated days of 500 events an hour: filters and block indexes in RAM | 1.7 MB | 3.1 MB |
| filters that a new id asks there, on average | 4.6 | 10.4 |
| the time for that, with the filters in cache | 53 ns | 106 ns |
| new ids that a filter mistakes for old ones, and that wait for a look-up | 1 in 9,500 | 1 in 2,400 |

Three nodes with 640,000 events were ready 1.4 s after the upgrade, on four cores. The recount grows with the log.

**Limits.** A copy can't hide another once it has left the log. So just after an upgrade, or in a much longer new window, a replay whose first copy had expired counts once, at its own time. No value holds it twice.
Replicas expire their logs at slightly different moments, so by reasoning one of them could keep such a first copy across the upgrade and differ until it is compared. That wasn't seen.

An erased event that was sent again without its `time` also brought its identifier back. That was [fixed later](erased-event-returned-without-its-time.md).

**Tests.** `counters.ByDefaultNoValueHoldsAnIDTwice`, `TheReplyToTheOldestLiveCopyHoldsItsIDOnce`, `TheRunsOfAnEarlierReleaseAreCountedAgain` and `history.AReplayCountsOnceAlsoInALongerWindowThatIsAddedLater` failed
under the old rule.
