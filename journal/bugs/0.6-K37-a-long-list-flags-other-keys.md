# A long list of erasures flagged other keys (open in part)

Found in the list of known bugs, and by the reading of the tests that had been changed: the simulator's gentle runs with regroupings had stopped erasing long lists, since 700 identifiers flagged every `distinct` count for a moment. No value was wrong.

The seeds that had failed, 14 and 29 of `revisionsregroup`, no longer did, as other changes had moved their schedules. So we made every run gentle and every erasure a long list. Then 4 of 50 seeds failed. With the fixes, none of the 50 flagged an answer.

**Cause.** A replica that has applied a long list without having searched for it can't tell which keys are concerned, and a caller takes the first values that come. There were three ways to that:

| way | fix |
| --- | --- |
| The replica was cut off, emptied or restarted while the list was logged | It holds its values back until they are overdue, as one that has amended for fewer erasures does. Its peers' then come first |
| It searched slowly, and the leader stopped waiting | The same. The leader also waits for a majority's searches, since every key is counted by one replica of any majority |
| The definitions changed just before the list's entry, which ends every search | A leader logs no tombstones behind definitions that it has yet to apply, and counts no search under other definitions. A replica's report now names their version |

A replica that can't search, because too many keys are concerned, now tells its leader not to wait. A node of 0.6 doesn't, so the leader gives up after ten minutes.

**Not built.** The replica could give no values at all, and have its peers take on its keys. That pauses their requests, and would do so on every replica whenever all are in that state.

**Cost.** A long list waits for the slower of the fastest two replicas. While no replica has searched, as after a restart of all, every answer takes 3 ms longer.

**What is left.** If a peer's values are over 3 ms late, the flags still win. [An erasure that changes very many keys](0.4-B23-a-long-erasure-and-other-keys.md) still pauses its shard.

**Tests.** `sim.ALongListFlagsNoOtherKeyWhileReplicasSearchSlowly`, `sim.ALongListFlagsNoOtherKeyOnANodeThatReturns`, and the gentle seeds of `sim.Seeds`, which erase long lists again.
`sim.KnownBugALongListFlagsOtherKeysIfTheReplicasThatHaveSearchedAreSlower` shows the flags that are left.
