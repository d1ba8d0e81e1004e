# A dated event's arrival was a guess

**Found by** the test of Kafka, imports and exports, and twice by the test of counting rules (rules-8 and rules-5).

**How it showed.** In a backtest of `export events --arrived`, 88 to 94 of 160 attempts saw declines that came later. `explain --at` a reply's `as_of` left out that reply's event if it was dated 2 s before.

**Cause.** The log had an event's `time` and its entry's, some milliseconds after the reply, but not the call's `as_of`. `entry.Arrival` picked one of the two.

**Fix.** Once the second cluster version is active, the coordinator stamps each row of a write with its call's `as_of`. That stamp has a kind of its own, which `Row.MayLackHome` ignores. `AppendArrived` turns it into the kind of a moved event, so moves, backups and exports hold what they did before.
`explain --at` searched the log only to a second past its time, which would miss an event that waited for a leader. It now goes 70 s past.

**Weighed, and not built.**

- Always the entry's time. That stops the leak, but then no reply's event has arrived by its `as_of`.
- The kind of stamp that moves use. `MayLackHome` takes a row with that and no flags for one that a retired shard handed on, so no guest row would be pruned.
- Stamping in `intake.Record`, which was the first plan. Its clock reading isn't the `as_of`, and a relayed call gets its `as_of` from the node.
- Stamping only dated events. An undated one that is logged over a second late would still arrive with its entry.

**Cost.** Each row of a live event grows by a byte and a varint, in frames, the write-ahead log and the unpacked log: 2 bytes if it is undated or within 63 ms of its `as_of`, 3 within 8 s, 4 within 17 minutes, 5 within 37 hours, and 6 within 198 days.
A packed row has only the varint, before compression, and a pruned guest has nothing. The cost in speed wasn't measured.

**What remains.** Events from before `upgrade finish`, and those that a 0.4 client or proxy coordinates, have no stamp, and keep the guess. Events with the same `as_of` have no order. A call that lasts over 3 s renews its `as_of`, and its first copy keeps the earlier one.

**Tests.** `TestALiveEventArrivesWithItsCall` runs the commands. `TestALiveEventArrivesAtItsAsOfWheneverItIsLogged`, `TestALiveGuestMayLackAHomeOnlyOnceItIsHandedOn` and `TestNoCallStampsItsEventBeforeTheUpgradeIsFinished` check the rows.

The longer rows failed `TestALogIsMendedWhileItIsPacked`, which requires that a read meets one of its twelve random flips. That was luck: without the stamp, it fails on three of the seeds 1 to 6. It keeps its seed and those rounds, and has four more that flip a segment's first block.
