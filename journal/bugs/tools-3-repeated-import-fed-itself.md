# tools-3: a repeated import fed its own overload

**Found** by a tester. With three nodes and five shards on one busy core, later imports of one file of 20,000 rows took 16 to 47 s, and twice over 200 s.
Here the second one gave up after 157 s. While it ran, shards had recomputed 37,000 to 56,000 rows each, where an import brings one about 8,000.

**Cause.** A second copy of a row costs several times what the first did, so the nodes fell behind and held elections. A new leader doesn't know that the importing node
delivers the rows, and nor does an old one after 10 s, so it delivers them too. Leaders sieve deliveries, but only for the same call's copy, and an import has no call.
So each delivery was logged, and made the next election likelier. A trace showed one list of rows logged three times in ten seconds, and the term going from 2 to 13.

**Fix.** The sieve takes an imported row for needless if the log has an equal one. A leader leaves out the families that an imported event is too old for, as the import does, so that its rows are equal.

**Result.** In four runs of five imports on one busy core, each import ended within 26 s. With a recompute at the end, two took 51 and 53 CPU-seconds, and the last release 56 and 63.
That release's imports return sooner (1 to 16 s), and leave more of the work for later. An import's own offers are still logged again if their leader changes before it answers.

**Wrong guess.** That counting grows with the square of an id's copies. The runs list only an id's first four entries, and those that decide on each key.
A look-up does ask every run, and merges keep their number to about the logarithm of the rows. This was left as it is. An emptied node caught up with 40,000 events thus:

| changes of features | rows | CPU-seconds | µs a row |
| --- | --- | --- | --- |
| 4 | 205,000 | 12 | 61 |
| 8 | 346,000 | 32 | 93 |
| 16 | 659,000 | 79 | 120 |
| 32 | 1,666,000 | 266 | 160 |

**Cost.** A leader looks imported rows up before it logs their delivery. Repeated imports still log every row again, and that stays several times dearer than the first.

**Tests.** `sim.AShardLogsNoDeliveryOfAnImportedRowThatItHas`: for 582 rows, 699 were logged without the first change, and 628 without the second. `event.AnImportedRowIncludesOnlyAnEqualOne`.
