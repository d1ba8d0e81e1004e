# A log that had fallen far behind stayed behind

**Found by** the timing of the main job at full size.

**How it showed.** One shard kept [5 to 9 million unlogged rows](../time-at-full-size.md#a-backlog-that-lasts) for minutes after its leader had been short of CPU, and shed writes.

**Cause.** We repeated it at a tenth of that size. A backlog was written in large batches with the log's best compression, which under a heavy load was no faster than the load itself.

**Fix.** While the log is late, its entries are written in haste, and applied without rests. [The journal](../slow-leaders.md#why-a-backlog-lasted) has the runs.

**Cost.** Those entries take a third more disk.

**Test.** `sim.ALateLogTakesNoRestUntilItHasGainedOnTheWrites`. The simulator sees the rests, but not the time that compression takes.
