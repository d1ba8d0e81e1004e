# A folder passed for whole though an empty one had replaced it

**Found by** the simulator, and left open in 0.4: `ok` 0 for an acknowledged event, once a second disk was lost.

**Cause.** The third node granted a ballot that didn't say whom it seats, and was cut from the empty folder.

**Fix.** [A resume has a second round](../promises-in-a-resume.md), which has the cost too.

**Test.** `sim.RuleAFolderIsFoundOutThoughTheThirdNodeNeverHeardItsEmptySuccessor` was the known bug's test, and now also reboots the third node.
