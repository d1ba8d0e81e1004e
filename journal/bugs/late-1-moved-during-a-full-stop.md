# late-1: a node that moved while all were stopped kept the cluster down

**Found by** a tester of the fixes, on real processes. It was a regression from [confirming a seat](K2-folders-left-behind.md), and never released.

**Cause.** After a full stop every holder must be reached. Nodes that joined know addresses only from the map, and the map can't change until the control shard serves. The same circle existed before, after a power cut.

**Fix.** A node with `--peers` names its own address in its hello. A node that has only the map dials it there, for as long as the map has the former one. A caller with an older map isn't believed, so a machine that was given up can't undo it.

**Test.** `growth.ANodeMayChangeItsAddressWhileAllAreStopped`, which failed before.
