# Folders that were left behind passed for current

Release 0.5 [replaced homes](../promises-in-a-resume.md), and closed the fifth case.

**Found by** staging the limits of [the fix before](s4-seed-older-folder-noticed-for-some-shards.md). Each case takes two of three disks, and gave `ok` 0 for an acknowledged event.
Unlike [K1](K1-older-disks-after-a-reboot.md), the third replica took part in seating the successors. **Four of five cases are fixed.**

| case | why nobody could tell | now |
| --- | --- | --- |
| Two folders are left while they wait to rejoin, and their copies resume the shard | The third heard ids that they never had. Without proof, those may as well be from before their reboot | fixed by homes |
| Two proven folders are left, and the third is cut from one copy | It grants to the founder alone, so only one folder is condemned | fixed by homes |
| A waiting folder's copy rejoins through the leader, whose disk is then lost | The third wrote its marker without hearing the copy, and missed the promotion | fixed by homes |
| An empty folder takes a node's place in a resume. The node goes back to its old one, and another disk is lost | The third logged none of the resume, and forgot the new tag at the old folder's first beat | fixed by a note at the grant |
| The same, but the third kept serving, and is cut from the empty folder | It has heard of nothing but the ballot | **open** |

## The fix

Every earlier idea looked for evidence in the folder that was left, or in the third replica. But **the copy knows that it is a copy**, and a rebooted folder knows that it isn't. So the copy alone can be made to pay.

A folder records its *place*: the machine, and its own inode and birth. At another place it takes a new *home*. Beats carry the homes, each peer saves the latest with its log, and reminds the node of it.
A folder that lacks that home is condemned. A moved replica takes no part in Raft, like a restarted one that is unconfirmed, until a majority of the seats, not counting its own, have saved its home.

Ballots, grants, the roll call and the founding entry are as they were. After `accept-risk` it doesn't wait for the absent nodes.

For an empty successor, the write that saves a grant also saves which of the seats' logs the replica has heard to be replaced.

| option | outcome |
| --- | --- |
| Number a log's ids, or put its count of writes in each beat | Not built: it needs the third replica to have heard the copy, and restarts of the old folder raise the number again |
| A replica that has granted a term condemns any disk without it | Not built: a power cut between its grant and theirs looks the same, and must cost nothing |
| A ballot goes round twice | Built, and closed the first two cases. It adds a round trip and two syncs to every resume, and changes that protocol, which was ruled out. It is [a patch](folders-left-behind.patch) against ea3bb02e |
| The leader seats any joiner only once it has saved the entry that made it a learner | Not built: every rejoin would wait, to close one case |
| Every start without a witness takes a new home | Not built: it needs no place, but every power cut would wait for a link between each pair of nodes |
| A moved folder counts as lost until it is noted | Our first guess, and unsound: one lost disk doesn't stop a resume, and the roll call doesn't ask whom a serving replica reaches |
| A moved folder is silent until it is noted | Not built: two moved folders beside a dead node could never be given `accept-risk` |
| Count the moves | Not built: the old folder catches up by moving too |
| Homes, and no service until they are saved | Built first. It lost no event, but the copy still voted: `left3` 2082 and 2195 lost entries that it had helped to commit, which in the control shard could be a map. It also needed a timer, to end a vote that kept the shard from asking an operator |
| **Homes, and no part in Raft until they are saved** | Chosen |

**Cost.** A power cut or a restart does nothing more, but for reading one small file. Without moves a beat has 1 more byte and a reminder 5. A first start writes one more file.
A moved replica serves about a third of a second later at most, by the timers, and not at all while it is cut from either peer. A resume that needs its marker waits as long. Where each start has a new host name, each counts as a move, unless the witness is still there.
If two copies were started and stored nothing, their originals now ask for `accept-risk`, which then loses nothing.

**Limits.** A snapshot of a volume on a clone with the same machine id and name has the same place. So has a copy that was made before 0.4 first ran on the folder. Those are caught only as before.

## What is open, and why only the resume can close it

Take A, B and C. C serves, but is cut from A. B reboots and sends a ballot, which C grants. Then C dies.

1. A's node ran on an empty folder, granted, and stored an event with B. It goes back to its old folder, and B's disk is lost.
2. A was killed before the ballot reached it, so nothing resumed. B's disk is lost.

The bytes on A and C and in their witnesses are the same, and the second has lost only one disk, so it must resume. An empty folder can't say that it succeeds another, so no home helps.
C would have to learn whom a ballot seats before anyone serves. That takes ids in the ballot, or a roll call that asks a serving replica whom it reaches, or a second round: each is a change of the resume.

## Tests

In `sim`, `RuleFoldersLeftBeforeTheyHadRejoinedAreFoundOut`, `RuleACopyServesOnlyOnceTheThirdNodeHasHeardOfIt` and `RuleAFolderLeftBeforeItRejoinedARunningShardIsFoundOut` were the three known bugs.
The last two now mend the cut link if the copy hasn't served in 3 s, since it rightly won't. They fail if the wait is taken out, and all three fail without homes.
`RuleAGrantShowsThatAFolderWasReplacedByAnEmptyOne` failed before. `KnownBugAFolderWhoseEmptySuccessorTheThirdNodeNeverHeard` shows the rest.

The kinds `left3` and `left5` search for more. Their first version moved folders at random times, and gave no wrong value even without the fix, since the third replica soon hears a busy copy to be further.
Aimed at the moment when the copies begin to serve, `left3` broke 5 of 60 seeds without the fix.

**Since fixed.** A moved folder serves only once its peers have noted its home. `sim.RuleAFolderLeftBeforeItRejoinedARunningShardIsFoundOut` shows the case that was open.
