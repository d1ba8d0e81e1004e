# A lost map undoes a removal

**Found by** the test of the fixes for lost maps, which caused it.

**How it showed.** A node that was removed after a resume was a member again, since the lost history had replaced it under the same name.

**Cause.** `WithJoinersOf` doesn't look at `Removed`.

**Open.** No fix has been tried. Next, leave such a joiner out. Its events then need another way back.

**Test.** `cluster.KnownBugALostMapBringsBackARemovedName`.
