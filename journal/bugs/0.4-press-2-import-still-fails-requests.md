# On starved cores, an import still got requests refused

**Found by** the test of the fixes for overload. [The first entry](0.4-B21-a-slow-import-logged-rows-twice.md) has the scene, and three causes.

**A fourth cause.** A row's work comes up to half a minute after it is sent: in deliveries, the stream and the recompute. Seven seconds of a rising rate left the nodes strained for the next 25. So heeding the warning is too late by itself.

These are the share of `ok` answers in the finder's script, on a crowded host.

| each node's pace | `ok` |
| --- | --- |
| as it was | 74% |
| halved at each warning, down to 32 KiB a second | 80% |
| fixed at 256 KiB, the former least | 89% |
| fixed at 96 KiB | 99.3% |
| the fix, for ticks that are 3 ms late | 96.7%; all |
| **the fix** | all; and all in 100 s without the restart |

**Fix.** The pace goes by how late the node's ticks are, which shows starved cores before any harm is done. From 5 ms on average, it begins at 64 KiB a second, and rises by 2% in each review in place of 25%. A replica's warning of strain counts as overload.
In that scene the ticks were 6 to 16 ms late. Under 200 events a second they were 1 to 2 ms late beside 16 busy loops, and up to 5 beside 40, so 3 ms would have slowed imports that do no harm. 100,000 rows took 14 and 29 s there.

A chunk used to fail after 20 minutes, which it can now spend waiting for its turn. It fails only once its node has had nothing taken for 10 to 20 minutes.

**Cost.** On such cores, imports and backfills may go at a quarter of their former least rate. The 300,000 rows hadn't ended after those 100 s. Moves and a standby's restore don't use this rate.

**Tests.** `node.OnStarvedCoresAnImportCreepsUpUntilCallersAreHeldBack` and `node.AChunkWaitsForAsLongAsThoseAheadOfItAreTaken`.

**Left.** We first deleted `node.KnownBugAnImportSpeedsUpBesideRequestsThatItSlows`, whose node has neither signal. The check of replaced tests found that it still shows its bug, so it is back. The pace takes a lasting delay for the usual one, so that an import ends beside slow traffic. No run on real processes has shown that form.
