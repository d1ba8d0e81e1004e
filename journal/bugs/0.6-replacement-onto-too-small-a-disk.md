# `node replace` moved seats to a disk that couldn't hold them

**Found by** looking for other work that needs more room than there is, after [a kept log had filled a disk](0.6-leads-11-kept-log-leaves-no-room-for-the-resume.md).

**How it showed.** On real processes, a shard of 162 MiB moved to a node with 300 MiB free. The command succeeded and the old node gave up its copy. The new one was then in its reserve and refused writes, so the shard had no spare.

**Cause.** Nothing compared the sizes. The control shard only passes over a node that is nearly full already.

**Fix.** The command first compares the new node's free space with the smallest serving replica of each shard that it would take, and refuses if the reserve wouldn't be left.

**Left.** The check is the command's, and not the API's. It is left out if the new node is in another zone or has kept logs.
`node drain`, `node remove` and `shards` have none, since placement chooses their targets step by step, and the number of shards may change meanwhile.
Nodes could report their free space and their shards' sizes, so that no move begins which doesn't fit. `sim.KnownBugADrainMovesASeatToADiskWithoutRoomForIt` shows that this is missing.

**Test.** `admin.AReplacementIsRefusedOnlyIfItSurelyLacksRoom`. The same scene on real processes is now refused.
