# A deposed leader had every feature backfilled

**Found** by the simulator's `rulesreshard`, seed 510001170 on ef873333, among about 1,200 seeds of the kinds with reshardings and risks. One node of three was cut off for 4 s. Just after it returned, every value was `unavailable` until a backfill had ended.
No answer was wrong, but on a full cluster that backfill would be a long outage.

**Cause.** A leader that is cut off goes on believing that it leads. This one missed two steps of a resharding, and heard of the new map before it heard of its successor.
Its log then looked like one from older disks, which may lack moved keys. So it asked the control shard to start all families afresh, and that was granted.

| option | outcome |
| --- | --- |
| Have a leader step down when it hears no majority | Not built. A paused one would still act first when it wakes |
| Ask only after an accepted risk | Tried [before](../resharding.md): older copies of all disks resume without one |
| **Commit an empty entry before asking** | Chosen. Only a real leader can, and its log then has all that the map rests on. It costs a resume about one more tick |

`sim.ALeaderThatWasCutOffThroughAReshardingAsksForNoBackfill` failed before the fix.
