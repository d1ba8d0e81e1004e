# With lifetime features, a busy shard's log may never expire

**Partly fixed, and still open.** Carrying takes a sixth of the CPU that it did, and its lag is reported. It is not yet twice as fast as the shard stores, beside that load.

**Found by** the test of growth, in release 0.6.

**How it showed.** One node of four cores, with three lifetime features, took 45,000 events a second. It carried about 4,000 and 11,000 a second in two runs, and nothing expired. No metric or status showed that, and errors were dropped.

**Cause.** We had blamed the look-up of ids, and the low priority. A profile put four fifths of the time elsewhere: in counting the rows that were logged again.
They were offered in the order of their ids' hashes. So each fold's ids came from a narrow range, though an id file takes them to be spread evenly. They all had one home page, and each look-up read a long chain of pages.
Each batch also had its originals all over the stretch, and unpacked the same blocks again.

## Changes

These are from one node that shared three cores with its load, on a crowded machine. About two thirds of the events had to be carried, since most keys were new. Each figure is from one run, of 900,000 events unless it says otherwise.

| change | carried without a load | CPU for each |
| --- | --- | --- |
| before | 7,100 a second | 309 µs |
| Rows are offered in the order of the log | 31,000 | 53 µs |
| A stretch is read while the one before is offered, and each id is listed once | 44,000 | 55 µs |
| All changes, with 9 million events | 36,000 | 70 µs |

Storing an event took 29 µs at 45,000 a second.

With 3 million events, the judge spent a quarter of the node's CPU on pages of old id files, whose filters had left RAM. So a lag fed itself. Sorted look-ups now go on within their page, and the judge asks for those filters back.

**Pace.** Carried rows went at the pace of imports, which rises past 2 MiB a second only while that costs requests nothing. A carrier that is two stretches behind now reads at the stream's priority, and paces itself at three times the log's own speed.
We tried four rules for when it gives way. The load was 15,000 events a second, and its p99 was often over 25 ms even without carrying.

| it gives way | carried, of 3 million | the load |
| --- | --- | --- |
| never | 18,300 a second | 15% not stored, and a median of 70 ms |
| while calls are turned away | 19,700 | 3% flagged, and a median of 50 ms |
| **then, and while the p99 is over 25 ms** | 9,900 | 1% flagged, and mostly a median of 2 ms |
| until the pace of imports is back at 2 MiB | 4,900, of 300,000 | none flagged, and mostly a median of under 4 ms |

We chose the third. A log that grows has an alert and days of room, and a late answer has neither.

**Holds.** Each party that keeps the log from expiring is now an `upkeep.Holder`. A replica's status names the one that holds the oldest entry, how long that is overdue, and its last error. The metrics and `VelocityLogNotExpiring` follow from that.
The age comes from the entry's time, so it outlasts restarts and changes of leader. Damage that carrying meets in a run or an id file now has the replica rebuilt.

## Left

The find's script still fails on those three cores: it carried 11,000 events a second beside 45,000. We haven't run it on cores with time to spare.

Three quarters of what is left is for the rows that are logged again. The request path, the stream and the recompute each look up such a row's original, and read it from the log. Live rows wait behind the first of those.
A carried row could name its original's entry, or be counted by the stream alone.

**Tests.** `counters.CarriedRowsTakeAboutOnePageOfIDsForEachLookUp`, `sim.AStatusSaysWhatKeepsALogFromExpiring` and `ingest.ARestedOfferWaitsForThePaceOnlyWhileCallsAreHarmed`.
`counters.KnownBugACarriedRowIsLookedUpOnDiskLikeAnyOldCopy` shows what is left.
