# late-1: a node that moved while all were stopped kept the cluster down

**Found by** a tester of the fixes, on real processes. It was a regression from [confirming a seat](K2-folders-left-behind.md), and never released.

**Cause.** After a full stop every holder must be reached. Nodes that joined know addresses only from the map, and the map can't change until the control shard serves. The same circle existed before, after a power cut.

**Fix.** A node with `--peers` names its own address in its hello. A node that has only the map dials it there, for as long as the map has the former one. At first a caller with an older map wasn't believed, to keep out a machine that was given up.

**Test.** `growth.ANodeMayChangeItsAddressWhileAllAreStopped`, which failed before.

## The guard was wrong both ways

A later tester broke it twice, on real processes.

- A moved node that had missed any map, such as an erasure, wasn't believed, and the cluster stayed down (s2-core-1).
- A machine that was given up *was* believed when it booted, since it first asked its peers for the newest map. It took its address back, and the map flipped between the two every few seconds (s2-core-2).

The map's version says nothing about whose address is current. The map now counts each node's changes of address, and a hello is believed if it knows of all of its own. The former machine can tell by itself:
its folder has it at the address where it runs, and a later map has moved it away. It exits without saving that map, so every later start ends the same way.

Our first thought was to compare only the two addresses. But an accepted risk can undo a change, and the last release stored a peer's flags in an emptied node's map, so both would have stopped a rightful node.

**Cost.** To bring a name back to a machine that it has left, that machine's folder must be emptied.

**Tests.** `growth.ANodeMayChangeItsAddressWhileAllAreStopped/having_missed_a_map` and `growth.AMachineThatWasGivenUpDoesNotTakeItsAddressBack`, which failed before.
