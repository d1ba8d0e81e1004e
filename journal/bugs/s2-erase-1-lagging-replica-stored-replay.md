# s2-erase-1: a node that was paused during an erasure stored replays with the identifier

**Found by** a tester of the fixes to erasure.

**How it shows.** One of three nodes is paused, a card is erased, and 20 of its events are sent to that node again, without `time`, as it wakes. Each reply says `erasing`, yet the card later reads `ok` 1 to 14, also after a sweep. That was 10 of 73 wakes on busy cores.

**Cause.** A caller without the tombstone sends a plain write, and replicas that have it decline. One that doesn't holds the frame, and a frame that any replica holds is logged.

**First fix.** The replica judged by the tombstones in its own log, which can be far behind its node's map. It now judges by the map. That costs one index of the tombstones for each map that a caller is behind.

**The node may lack the map too.** After that fix, the tester's script still showed the bug, once in 35 wakes.

| option | outcome |
| --- | --- |
| Scrub the frame when it is logged | The replica that holds it has counted other rows under the same frame's id |
| Decline writes from the first word of a newer map until that arrives | Not built. A frame says only its sender's version, so every change of the map would hold writes up, for as long as 200 ms |
| Don't let a peer with a newer map renew a replica's majority | Not built. While a large cluster moves seats, some peer's map is always newer |
| **Decline writes while a live peer's beat has a newer map with more tombstones** | Chosen. A woken node needs such a beat before it may store, and only erasures hold anything up |

**So may the request only seem to have it.** We took that for the end, but the script showed the bug once more in 371 wakes. A request carries its coordinator's map version as of when it leaves, and a frame that was made just before the map came left under the new one.
A coordinator now sends what it has before it takes a map with other tombstones. The script then passed 960 wakes.

**Cost.** Two more numbers in a beat. A replica declines writes from a peer's word of an erasure until its node has the map.

**Tests.** `sim.AReplicaWhoseLogLacksATombstoneStoresNoReplay`, `sim.ANodeWhoseMapLacksATombstoneStoresNoReplay` and `coordinator.AFrameThatWasMadeBeforeAnErasureLeavesUnderTheFormerMap` failed before.
