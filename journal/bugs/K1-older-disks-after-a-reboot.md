# K1: a majority's disks go back to older copies, and their machines reboot

**Found** by reasoning. **Partly fixed. Some of the rest can be, and some can't.**

**What a present node can tell.** Each beat now reminds the holder of a seat how far its disk is known to have been saved. A replica that falls short marks itself lost, so two of them make the shard wait.

| evidence | outlasts |
| --- | --- |
| the highest saved index in that disk's earlier beats | as long as the peer's process runs |
| the term of the resume that seated it, or the entry at which it drained before it got its vote | anything, since it is in the log |

**A wrong guess.** The most complete log has committed entries that a majority must hold. If the other two both lack them, a disk went back, so why not wait? Because that is also what one older disk looks like
beside a replica that was merely down, and that is within the promise. Only evidence about one particular disk will do.

A second: "a voter that holds its seat has served". A seat that is handed back goes to a replica that votes already, and it would have condemned itself while it caught up. The index is noted at the promotion instead.

**Still to try (trust-2).** A tester of this fix restarted the third replica, and got `ok` 25 for 35: what it had heard was only in memory, and ordinary writes don't raise what the log knows.
The leader could log each holder's saved index now and then. That needs a new kind of entry that doesn't save the whole state again.

**What no node can tell.** Take two histories of nodes A, B and C:

1. At noon all three lose power.
2. At noon C loses power. A and B are copied, acknowledge an event, and lose power. Their copies are put back.

When they start, every byte on the three disks is the same in both, and no memory is left. The first must resume, so the second does, without its event. The same holds if C keeps running but is cut off from noon on.
Only something outside these machines could tell them apart.

**Cost.** About 15 more bytes in a beat, and shard state format 5.

**Tests.** `sim.RuleARunningPeerRemembersHowFarRebootedFoldersWere` and `sim.RuleAPeersLogShowsThatRebootedFoldersAreOlder` failed before. `sim.KnownBugOlderDisksAfterARebootThatNoPeerSaw` shows the rest.
