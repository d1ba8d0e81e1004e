# With hundreds of features, corrections take a node past its `--memory`

**Found by** the [runs under a real limit on memory](../memory-as-a-bound.md).

**How it showed.** Three nodes of 256 MiB had 480 features in 60 groups. We imported 8,000 events, and then five corrections of each, every one a millisecond earlier than the last. The nodes' own memory reached 1,160 MiB.

**Causes.** An event that has other copies costs memory for each counter, and its row's size says nothing of that.

| what took it | at its peak | now |
| --- | --- | --- |
| The import's check for outranked rows allowed 4 KiB for each event, and took up to the counters' whole share | 245 MB | It takes a quarter of that share, by the features' width |
| The request path's histories, for rows that wait for a look-up. Each was counted as 1,280 bytes, and took about 60 KB | about 190 MB | They count by the width. Rows in bulk, and an import's offers, are fewer by it |
| A fold judged 2,048 copies together, on each of its threads | about 130 MB | Fewer by the width |
| A fold notes each copy that an extreme or a `last` loses, until its end (`noteUndo`, `noteDisplaced`, `takeLosses`) | 280 to 350 MB | See [below](#the-folds) |

The second and third figures are from an import of the same events again, followed by a backfill. Shards no longer log such copies twice, so that scene now passes without these changes.

The **width** is `Rules.Width`: 1 for a usual file, and 17 for the widest. So nothing changes for the reference features, but for the size of the import's check.

| largest node's own memory, in one run each | first correction | any of the five |
| --- | --- | --- |
| with only the first change | 606 MiB | 1,160 |
| with all three | 284 | 931 |

## The folds

These are from one node of 256 MiB on two cores of a crowded machine, with 480 features and the same six imports. Each is the peak of its own memory in one run.

| change | first correction | third | fourth |
| --- | --- | --- | --- |
| none | 465 MiB | 958 | 2,243 |
| A fold notes only the displaced copies, in 40 bytes for a key, and restates a list when it comes to that key. A recount takes some keys at a time | 240 | 511 | 726 |
| And the next two | 206 | 206 | 206 |

**A wrong guess.** We took the first change for the whole fix, since the known bug's test then passed. That test saw only the heap, and only one fold. A profile of the node showed two more causes:

- A verdict has a removal and an addition for each feature, and each became an item to sort: 30 KB for a row. A fold now joins those of one key.
- When too many keys have lost a copy, the corrector folds all the rows that the stream has yet to do. Those were limited by their own bytes. Each displaced key now counts 512 bytes against the same budget, so an import waits for the stream.

We didn't time those two apart. The imports are no slower than before: the fourth took 27 s, against 66. After all five corrections the peak was 216 MiB.

**The same bytes.** Replicas of 0.6 must come to the same runs. A run's filter is sized by the fold's items, so joined changes still count there. And a key with one item has a record of another form, so a key's first change is never joined.
Without that, 46 of 1,437 random runs differed from the unjoined ones. With it none did.

**Left.** The offers of a backfill and of a delivery don't go by the width yet.

**Tests.** `counters.RowsWithManyFeaturesAreTakenInBulkAFewAtATime`, `counters.AFoldOfCorrectionsOfManyExtremesFitsInTheMemory`, `counters.RowsThatDisplaceManyExtremesCountAgainstTheBudget` and `inspect.AContestFitsInTheMemoryWithTheMostFeatures`.
