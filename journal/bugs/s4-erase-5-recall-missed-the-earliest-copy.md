# s4-erase-5: after a restore, a replay brought back an erased identifier

**Found by** a tester of erasure, on real processes and with no fault.

**How it showed.** 4,000 logins were erased, replayed five times without `time`, exported and restored into a new cluster. One more replay made the emails read `ok` 1,166 to 1,847 in all.

**Cause.** A recall took the earliest of an id's first four copies, which are all that the runs list under the id. In a live log the first copy is the earliest. A backup's rows come in no order,
so four scrubbed replays could precede the copy from before the erasure.

**Fix.** An id's history knows its earliest time. If that copy isn't among the first four, the run lists it under a name of its own, whose list replaces those of earlier runs.

| option | why not |
| --- | --- |
| List every copy that is earlier than all so far | A file that reuses one id, newest first, would list every row, and each look-up would read them all |
| List it under the id, once a run | We built this, and thought it bounded. `counters.AStepReadsNoMoreOfTheLogHoweverManyCopiesCameBefore` showed that such a file still gains an entry with every run |
| Seek the copies by the replay's keys | An event that has lost its only key has none |

The format is the same but for one more name, which a reader needn't know. Runs of the released formats are made again in an upgrade.

**What is left, by reasoning.** Once an id's listed copies have left the log, a later one from before the erasure isn't found. That takes five differing copies, and a replay more than twice the longest window after the first.

**Cost.** 16 bytes in a history, and one more name to look up for an id with more than four differing copies.

**Test.** `sim.AReplayStaysErasedIfItsFirstCopyWasRestoredAfterManyOthers` failed before, with the copies in RAM, in one run and in two.
