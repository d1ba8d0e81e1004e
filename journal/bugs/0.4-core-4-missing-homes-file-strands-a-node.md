# A node that had moved and lost its `homes` file never served

**Found by** the test of the core. The node waited for its peers "to note that this node's folder has moved".

**Cause.** A missing file meant home 0, which peers never sent back.

**Fix.** [Homes are gone](../promises-in-a-resume.md), and nothing reads the file.

**Test.** `sim.AMovedFolderServesWithOnlyItsLogsAndItsMap` fails on 0.4. On real processes the node is now ready.
