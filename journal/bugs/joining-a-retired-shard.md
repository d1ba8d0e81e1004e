# A starting replica joins a shard that has retired (open)

**Seen** in one of 7,139 fresh seeds at `5ac97a4a`: `reshardrisks` 432878002. A node panics in `membership.(*peers).involved`, since the map no longer has the replica's shard.

**The cause, read from the stack.** `Node.arrange` removes replicas one at a time, after the map has changed. Removing one lets `trust.Folder` give its verdict, and another that waited for it joins at once, before its own removal.

**No fix was tried.** The join should wait for the loop's next turn, by which that replica has been closed. The test only replays the seed, so any change of timing can hide the bug; stage it by hand with the fix.
