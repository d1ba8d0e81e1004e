# s2-erase-1: a node that was paused during an erasure stored replays with the identifier

**Found by** a tester of the fixes to erasure. **Partly fixed.**

**How it shows.** One of three nodes is paused, a card is erased, and 20 of its events are sent to that node again, without `time`, as it wakes. Each reply says `erasing`, yet the card later reads `ok` 1 to 14, also after a sweep. That was 10 of 73 wakes on busy cores.

**Cause.** A caller without the tombstone sends a plain write, and replicas that have it decline. One that doesn't holds the frame, and a frame that any replica holds is logged.

**Fixed.** The replica judged by the tombstones in its own log, which can be far behind its node's map. It now judges by the map. That costs one index of the tombstones for each map that a caller is behind.

**Open.** The node may lack the map too. After the fix, the tester's script still showed the bug, once in 35 wakes.

| option | outcome |
| --- | --- |
| Scrub the frame when it is logged | The replica that holds it has counted other rows under the same frame's id |
| Decline writes from the first word of a newer map until that arrives | Not built. A frame says only its sender's version, so every change of the map would hold writes up, for as long as 200 ms |
| Don't let a peer with a newer map renew a replica's majority | Not built, and the likeliest. A woken node would have to get the map before it stores, and others would ride through on their last round trip. It changes the rules of quorums, and there was no time to test that |

**Tests.** `sim.AReplicaWhoseLogLacksATombstoneStoresNoReplay` failed before. `sim.KnownBugANodeWhoseMapLacksATombstoneStoresAReplay` shows what is open.
