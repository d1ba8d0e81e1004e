# An older folder is noticed only for some of its shards (open: lost events, and a low `ok` value)

**Found by** the last search of the simulator: `older3` 70000984. It fails at e178ac2 too. It wasn't tried on real processes.

**How it shows.** n2 and n3 each go on from a copy of their folder on another machine. Shard 1 begins a resume, and n1 is killed 30 ms into it. An import through n2 then ends without an error.
n2 and n3 return to the folders that they left behind, and n1 starts. Shard 1 resumes, and a key that had two acknowledged events reads `ok` 0.

**Cause, read from the run's story and not traced.** The two events seem to be the import's, which n2 and n3 logged alone. n1 knew both folders to have been further on shard 0 and the control shard, and n3's on shard 1.
It had heard nothing later of n2's replica of shard 1. That one passed for whole, and made a majority with n1. It is [K1](K1-older-disks-after-a-reboot.md) with no reboot, but here a node could tell.

**To try.** A folder goes back as a whole. So once a peer shows that one replica is older than it was, every replica in that folder that hasn't served since the start should count as lost. With one data shard, that helps only if the control shard shows it.

**Why it is open.** It came up half an hour before the work ended. That change decides when a shard waits for an operator, and there was no time to search seeds with it.

**Test.** `sim.KnownBugAnOlderFolderIsNoticedOnlyForSomeOfItsShards` runs the seed. Any change to the protocol may move a seed, so stage the scene before taking a pass for a fix.
