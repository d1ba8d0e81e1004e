# A dated event's arrival is a guess (open)

**Found by** the test of Kafka, imports and exports, and twice by the test of counting rules (rules-8 and rules-5).

**How it shows.** In a backtest of `export events --arrived`, 88 to 94 of 160 attempts saw declines that came later. `explain --at` a reply's `as_of` leaves out that reply's event if it is dated 2 s before.

**Cause.** The log has an event's `time` and its entry's, some milliseconds after the reply, but not the call's `as_of`. `entry.Arrival` picks one of the two.

**Weighed, and not built.**

- Always the entry's time. That stops the leak, but then no reply's event has arrived by its `as_of`, and undated events, which are exact now, lose their order within a batch.
- Stamp a dated live event with its `as_of`, in `intake.Record` and `Upgrade`. The format has such stamps, and packing keeps them. But `Row.MayLackHome` takes a stamped row without flags for one that a retired shard handed on. Every guest row of a dated event would then escape pruning, and be backed up, backfilled and moved as if it were whole.

**Next.** Give the live stamp a kind of its own, which `MayLackHome` ignores and a retiring shard turns into the present kind. It needs a bit in packed forms, and must wait for the second cluster version.

**Test.** `TestKnownBugADatedLiveEventDoesntArriveWhenItIsSent`.
