# K1: a majority's disks go back to older copies, and their machines reboot

**Found** by reasoning. **Fixed as far as any node can tell.**

**What a present node can tell.** Each beat now reminds the holder of a seat how far its disk is known to have been saved. A replica that falls short marks itself lost, so two of them make the shard wait.

| evidence | outlasts |
| --- | --- |
| the highest saved index in that disk's earlier beats | anything, once the peer's log has been written again, which is within 250 ms |
| the term of the resume that seated it, or the entry at which it drained before it got its vote | anything, since it is in the log |

**A wrong guess.** The most complete log has committed entries that a majority must hold. If the other two both lack them, a disk went back, so why not wait? Because that is also what one older disk looks like
beside a replica that was merely down, and that is within the promise. Only evidence about one particular disk will do.

A second: "a voter that holds its seat has served". A seat that is handed back goes to a replica that votes already, and it would have condemned itself while it caught up. The index is noted at the promotion instead.

**The third replica forgot (trust-2).** A tester of this fix restarted it, and got `ok` 25 for 35: what it had heard was only in memory, and ordinary writes don't raise what the log knows.

| option | outcome |
| --- | --- |
| The leader logs each holder's saved index once a second | Built, and thrown away. Each such entry saves the whole state again, which `ForwardedRowsDoNotLogTheStateAgain` rightly refused: 1.15 MB for 3 s with 8,000 tombstones. It also needed a rule to let an idle log rest |
| The witness keeps it | Not built: a power cut of all three is the likeliest way into this bug |
| **Each replica saves what it has heard beside its own term and vote** | Chosen. No entry and no message changes, and it is current to the replica's last write |

Saving it also let it outlive an accepted risk (s2-disks-5). A returning node that learned of the resume, but heard no beat from the resumed disk, condemned that disk by the abandoned history. What a peer said now counts only while the log
has no later incarnation for it. `sim.AReturningNodeDoesNotCondemnSuchADiskAcrossACut` failed before.

**What no node can tell.** Take two histories of nodes A, B and C:

1. At noon all three lose power.
2. At noon C loses power. A and B are copied, acknowledge an event, and lose power. Their copies are put back.

When they start, every byte on the three disks is the same in both, and no memory is left. The first must resume, so the second does, without its event. The same holds if C keeps running but is cut off from noon on.
Only something outside these machines could tell them apart.

**Cost.** About 15 more bytes in a beat, about 30 in each write of a shard log, one more such write after a burst, shard state format 5 and shard log format 3.

**Tests.** `sim.RuleARunningPeerRemembersHowFarRebootedFoldersWere`, `sim.RuleARebootedPeerRemembersHowFarRebootedFoldersWere` and `sim.RuleAPeersLogShowsThatRebootedFoldersAreOlder` failed before. `sim.LimitOlderDisksAfterARebootThatNoPeerSaw` shows the rest.
