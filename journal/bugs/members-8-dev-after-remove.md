# members-8: `dev` couldn't resume once a node was removed

**Found by** an earlier tester on real processes. In 8 of 12 starts the removed node exited, and `dev` then stopped the whole cluster.

**Cause.** `dev` started every node that the folder was made with, and waited for all of them. Once [a removed node stopped being ready](members-7-removed-node-hands-out-its-map.md),
the other starts didn't work either: our test hung at "Starting 4 nodes".

**Fix.** `dev` reads the maps in its nodes' folders, and starts only the members of the newest. The removed node's folder stays, and the others keep their names, ports and arguments.
We didn't have `dev` pass over a node that exits, since that would hide a real failure, and a removed node doesn't always exit.

**Cost.** One small file is read for each node at the start.

**Test.** `velocity.DevResumesWithoutARemovedNode` removes the first node, whose address `dev` prints. The tester's script now resumes 8 times of 8.
