# With hundreds of features, corrections take a node past its `--memory` (open)

**Found by** the [runs under a real limit on memory](../memory-as-a-bound.md). Three of its four causes are fixed.

**How it showed.** Three nodes of 256 MiB had 480 features in 60 groups. We imported 8,000 events, and then five corrections of each, every one a millisecond earlier than the last. The nodes' own memory reached 1,160 MiB.

**Causes.** An event that has other copies costs memory for each counter, and its row's size says nothing of that.

| what took it | at its peak | now |
| --- | --- | --- |
| The import's check for outranked rows allowed 4 KiB for each event, and took up to the counters' whole share | 245 MB | It takes a quarter of that share, by the features' width |
| The request path's histories, for rows that wait for a look-up. Each was counted as 1,280 bytes, and took about 60 KB | about 190 MB | They count by the width. Rows in bulk, and an import's offers, are fewer by it |
| A fold judged 2,048 copies together, on each of its threads | about 130 MB | Fewer by the width |
| A fold notes each copy that an extreme or a `last` loses, until its end (`noteUndo`, `noteDisplaced`, `takeLosses`) | 280 to 350 MB | **Not fixed** |

The second and third figures are from an import of the same events again, followed by a backfill. Shards no longer log such copies twice, so that scene now passes without these changes.

The **width** is `Rules.Width`: 1 for a usual file, and 17 for the widest. So nothing changes for the reference features, but for the size of the import's check.

| largest node's own memory, in one run each | first correction | any of the five |
| --- | --- | --- |
| with only the first change | 606 MiB | 1,160 |
| with all three | 284 | 931 |

**Left to try.** A step is sized before anyone knows how many of its rows are corrections. So either write the losses to the fold's sorter, like its other items, or end a step early once they fill the room for sorting. The offers of a backfill and of a delivery don't go by the width yet.

**Tests.** `counters.RowsWithManyFeaturesAreTakenInBulkAFewAtATime` and `inspect.AContestFitsInTheMemoryWithTheMostFeatures`. `counters.KnownBugAFoldKeepsEveryCorrectionOfAnExtremeInMemory` is expected to fail.
