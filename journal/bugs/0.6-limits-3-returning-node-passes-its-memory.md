# With many groups, a node that returns can take four times its `--memory`

**Found by** the test of limits, in release 0.6.

**How it showed.** Three nodes of 256 MiB counted 60 groups. One was down while 100,000 events were stored and an identifier was erased. It came back at 885 and 1,065 MiB, and at 216 without the erasure.

**Cause.** Proven by heap profiles. A tombstone ends a skim at once, and `touchedBy` then makes every record of all unstreamed rows. Those rows are bounded by their bytes, though each made 120 records.

**Options.**

| option | why not |
| --- | --- |
| Bound a skim's backlog by the records that it would make | By arithmetic, its steps would be a quarter of their size with any features. That slows every catch-up, for the sake of the few that are interrupted |
| Have the reset wait for the stream | The commands behind the reset have the former runs in their settings, so they would load keys without the newest rows |

**Fix.** Whoever would end a skim first asks `CanLevel`. That is true if the records of the backlog fit in the room for sorting. Otherwise the skim takes no more rows, and ends once the stream has passed them, as it does at the log's end.

| who asks | meanwhile |
| --- | --- |
| a tombstone's entry | isn't applied |
| the log's next rows, once a search for an erasure's members watches them | aren't applied. The first fix missed this, and a run with 512 features found it: 536 MiB |
| a request, on a replica that has no peer left to answer for it | the replica only stores, as it does while it lags |
| taking on the left keys, and the check of resident records | wait |

Writes that were only stored are now counted no faster than the log's rows would be. Before, 64 KiB a tick were counted whatever the memory.

**Why that is safe.** Each wait is a state that a replica could already be in, and `level` still works at any moment. A caller that doesn't ask costs memory, and never a count.

**Cost.** An erasure reaches a skimming replica one or two of the stream's steps later.

**Result.** The returning node peaked at 286 MiB, in one run.

**Test.** `counters.ASkimEndsWithinItsMemoryWhateverEndsIt`.
