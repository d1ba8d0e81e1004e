# late-1: a node that moved while all were stopped kept the cluster down

**Found by** a tester of the fixes, on real processes. It was a regression from [confirming a seat](K2-folders-left-behind.md), and never released.

**Cause.** After a full stop every holder must be reached. Nodes that joined know addresses only from the map, and the map can't change until the control shard serves. The same circle existed before, after a power cut.

**Fix.** A node with `--peers` names its own address in its hello. A node that has only the map dials it there, for as long as the map has the former one. At first a caller with an older map wasn't believed, to keep out a machine that was given up.

**Test.** `growth.ANodeMayChangeItsAddressWhileAllAreStopped`, which failed before.

## The guard was wrong both ways

A later tester broke it twice, on real processes.

- A moved node that had missed any map, such as an erasure, wasn't believed, and the cluster stayed down (s2-core-1).
- A machine that was given up *was* believed when it booted, since it first asked its peers for the newest map. It took its address back, and the map flipped between the two every few seconds (s2-core-2).

**The second fix was worse.** The map counted each node's changes of address, and a folder that had stayed at the former one made its node exit. Its tester broke that within 20 minutes, both ways again:

- One start at a wrong address was written into the map, and the node then refused its only folder for good (s2-disks-1).
- A former machine with an empty folder passed for a move, and so made its healthy successor exit (s2-disks-2).

No node can tell by itself which of two machines the operator means. But the operator has said so, in the other nodes' `--peers`.

**Fix.** The count and the exit are gone. The map takes a node's address once another node's flag agrees, or when no other node with flags is running. A node that has only the map believes any hello, but tries its address only after the map's has failed,
and drops that link at any frame from a node at the map's address. Links follow a change of the map.

At first only a new hello dropped it. A third tester paused the successor for 12 s, which is long enough for its peers to turn to the former machine, and too short for its own links to end (s2-second-1).

**Cost.** A move can take five seconds more to be reached, if the former address drops packets.

**Tests.** `growth.ANodeMayChangeItsAddressWhileAllAreStopped/having_missed_a_map`, `growth.AMachineThatWasGivenUpDoesNotTakeItsAddressBack` `server.ADetourEndsAtAnyWordFromTheMapsAddress` and `control.AnAddressChangesOnlyIfAnotherNodeAgreesOrNoneCan`.
Without the need for a second node's word, the last one moves the address when another node disagrees or has yet to say.
The detour's test at first called `endDetour` itself, and passed with the fix taken out. It now sends frames over links that were made before the detour.
It fails if a frame ends no detour, and also if one from the former machine does.
