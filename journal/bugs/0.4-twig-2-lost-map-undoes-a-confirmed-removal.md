# A lost map undoes a removal

**Found by** the test of the fixes for lost maps, which caused it.

**How it showed.** A node that was removed after a resume was a member again, since the lost history had replaced it under the same name.

**Cause.** `WithJoinersOf` didn't look at `Removed`.

**Fix.** Such a node comes back as one that is being removed, and is dropped once it has handed its logs back. One that is down is dropped after 15 s.
Leaving it out would lose its events. The maps look the same if the name was removed before the snapshots, so that node leaves too.

**Tests.** `cluster.ALostMapBringsBackARemovedNameOnlyToLeave` has the rule. `sim.LostJoinersWhoseNamesWereRemovedHandBackAndLeave` fails without the wait.
