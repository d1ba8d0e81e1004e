# After a power cut, shards waited while two zones were cut from each other (open)

**Found by** the test on many machines. Half of the shards waited until the cut had healed, though the third zone reached both others.

**Cause.** The replica with the most complete log leads a resume, and must hear from every seat. If it is in one of the two zones, it never does. The third zone's replica hears all, and leaves the resume to it.

**Fixed** where the logs are equally long, as on a quiet shard. A tie now passes over a replica that has reached fewer nodes for 2 s. The wait keeps two replicas from both standing while the nodes start.

**Left** where a cut-off replica has the longer log, which is common under load.

| option | why not |
| --- | --- |
| Let the third zone's replica resume if its log is as long as a majority's | That is enough for Raft, but a resume also has to outlast one disk that is an older copy |
| Pass beats and ballots on through the third zone | A beat also tells its receiver whom it can rely on for syncs and notices |
| Have the third zone's replica fetch the entries that it lacks first | The one to try. Only a leader sends entries now, so it needs a way to do that without one |

**Tests.** `sim.ShardsResumeThroughTheZoneThatReachesBothOthers`, and `sim.KnownBugAShardWhoseLongestLogIsCutFromAZoneDoesNotResume` for the rest.

**A second look at the third option.** A replica's log also shows whether its disk is an older copy, since peers and observers remind it of how far it once was. An older disk that fetched the entries before such a reminder came would pass for intact, though its write-ahead log lacks events. So the fetch needs a saved note of where the log had ended. We didn't build it.
