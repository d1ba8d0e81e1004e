# After an accepted risk, a shard waits for a copy of its log (open)

**Found by** the list of known bugs. [The earlier entry](K51-resume-waits-for-a-copy.md) has how it shows, and its cause.

| option | outcome |
| --- | --- |
| Resume from empty logs, and [hand the last one back](../giving-up-a-log.md) | It is what happens to a damaged last log, and stores events at once. Not taken for a sound one: values would start from 0, for as long as an import of the whole log takes, which is longer than a copy |
| Let the founder answer reads alone, as `stale` | Not built. It helps no write, and the loss must be in the map first, which takes a committed entry |
| Let an emptied replica acknowledge frames from its write-ahead log before it has the log | Not built, and the one to try. It needs a seat that stores but doesn't cover, and a bound on unlogged rows for the length of a copy |

**Test.** `sim.KnownBugAResumeAfterAnAcceptedRiskWaitsForACopyOfTheLog` is still expected to fail.
