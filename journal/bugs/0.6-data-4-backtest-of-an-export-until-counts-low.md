# A backtest of an export with `--until` gave late events low values

**Found by** the test of the commands, on 0.6.

**How it showed.** A payment's revision was served 5,120. The export ended just after the payment's time, so it had the revision and not the five payments that had arrived before that. The backtest gave it 120, and said nothing.

**Cause.** An export selects by an event's own time, and a reply counts what had arrived. The note didn't say where the selection ended.

**Fix.** The export notes the last moment before the first event arrived that `--until` leaves out. A backtest gives no values to rows that arrived later, and says how many there were.
The time of `--until` itself would not do, since an event may be dated a minute ahead.

Any export had the same mistake at its end. It reads one shard after another, so it has some of the events that came while it ran, and lacks others. Rows that arrived after its `as_of` now get no values either.

**Cost.** The note gains `whole_until_ms`. A selection of 0.6 lacks it, so there the latest row's time stands in. That blanks a last row or two needlessly, and misses events that were dated ahead.

**Tests.** `backtest.ARowGetsNoValueIfTheExportMayLackEventsThatCameBeforeIt` and `velocity.ABacktestOfAnExportUntilSomeTimeGivesALateEventNoLowValue`.
