# tools-1: a removal that was called off exited 0

**Found** by a tester. `node remove n4` printed "n4 is staying" and exited 0 when an `undrain` came meanwhile, so a script would go on to wipe a node that holds seats.

**Cause.** The command waited until the node was no longer on its way out, and never compared the end with what it had asked for.

**Fix.** Every map that the command sees, the reply included, must still have its aim: the same kind of departure, and for `replace` the same heir. Otherwise it exits 1 and says what holds instead.

**Siblings.** A `drain` that became a removal, a removal that became a drain, and an `undrain` that was overtaken before its reply. `features apply` checked every map but the reply's.
Both commands took a map with a higher version from any cluster that answered at a member's address, and now take only their own cluster's.
`erase --wait` and `recompute` were read and left alone: the first fails after an accepted risk, and nothing else undoes either.

**Cost.** None.

**Tests.** `velocity.ADepartureThatAnotherChangeOvertakesFails` and `velocity.AChangeThatIsOvertakenBeforeItsReplyFails`. On five real nodes the first case exited 0 before, and 1 after.
With the comparison taken out again, the first test's `remove` said "n3 is staying" and didn't exit 1, and a later case waited until it was ended.
In the second, `undrain` and `remove` exited 0, and so did `features apply` without its own check.
