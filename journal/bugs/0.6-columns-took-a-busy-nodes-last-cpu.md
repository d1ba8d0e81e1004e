# Columns took the last spare time of a busy node

**Found by** the runs on 102 machines, before the release.

**How it showed.** At 156,000 events a second, nodes of two cores [served less than release 0.6](../past-capacity-on-many-machines.md#the-two-releases-in-turn), and refused the rest as `overloaded`. This was one of the causes.

**Cause.** A log is now [written in columns at once](../writing-once.md). That takes twice the time to append, and four times as long to read recent entries back. Release 0.6 left the columns to a background job.
Only a log that was late already was written in haste. By then its replica was warning callers, so it went in and out of that state.

**Fix.** A replica appends in haste while its loop's ticks are usually over 8 ms late, which is about half of what starts a warning.

**Cost.** Those entries take a third more disk, and only some are packed again later. A node that is always short of CPU always pays that.

**Test.** `sim.AReplicaThatIsShortOfCPUSpendsNoneOnColumns`. The simulator sees how the log is written, but not the time that it takes.
