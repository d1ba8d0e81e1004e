# A salvaged node whose disk was over half full never handed its events back

**Found by** the test of the core, in release 0.6.

**How it showed.** After a fork, a salvaged node copied its shard's log beside the kept one. It then logged that the disk was nearly full, and nothing freed any room.

**Cause.** The hand-back stops while the disk is nearly full, though only handing back frees it. The copy goes first, and may use all but 64 MiB.

**Fix.** The hand-back goes on however full the disk is. It deletes each file that it has passed, and shards log only what they lack, so it frees about as much as it takes.
It also [skips the files that the node's new log has too](0.6-leads-11-kept-log-leaves-no-room-for-the-resume.md), which is nearly all of them. The script's log of 210 MiB was gone after 7 s.

**Cost.** A node whose kept events are all new to the cluster can dip into its reserve, by up to one segment.

**Test.** `sim.ANearlyFullNodeHandsBackWhatOnlyItsKeptLogHas`, in which the shard has other entries at the kept log's indexes.
