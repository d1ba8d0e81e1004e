# A node with a full disk couldn't start from a newer map

**Found by** the test of overload with faults: `serve` exited with "no space left on device".

**Cause.** A start had to save a peer's newer map, since nothing would have saved it later.

**Fix.** It goes on, and the map is [saved once there is room](../small-files.md). Only a node that has yet to save its cluster's id still stops. There is no cost.

**Test.** `sim.ANodeWithAFullDiskStartsFromANewerMapAndSavesItLater` failed before. A real node now answers reads on its full disk.
