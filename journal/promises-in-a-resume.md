# Promises in a resume, in place of homes

**Problem.** A node may go on from a copy of its folder, or from an empty one, and later return to the folder that it left. Some intact disk must then be able to tell.
Release 0.4 had [the copy notice that it is one](bugs/folders-left-behind.md). A snapshot under the same host name can't, and nor can an empty folder. Guessing from the machine also condemned whole folders, and stranded a node.

**Decision.** Nothing asks where a folder is. A replica without a witness comes to serve in one of two ways, and each now leaves evidence on the other disks first.

| way | evidence | saved before |
| --- | --- | --- |
| a resume | The ballot goes round again, with every Raft id that has saved its term. Each replica keeps those **promises** in its log's note | the founding entry, and so any vote |
| a seat entry | The leader waits until the learner has saved the entry that admitted it, and puts the learner's saved index into the seat entry | each marker |

A log with the promised tag and an earlier term is an older copy. One with another tag, and no entry of that term, was replaced. Both come by way of the founder or the leader, so no other link is needed.

| option | outcome |
| --- | --- |
| Every start without a witness takes a new home | Not built. Every reboot would need a link to both peers and a write, the list would overflow sooner, and empty folders would stay open |
| Put the tags from the roll call into the first ballot | Not built. It shows an empty successor, but not a copy, and a power cut during the ballot would condemn disks that never got it |
| Serve only once both peers echo the saved index | Not built. Founders vote before they serve, and 0.4 showed that such votes lose entries |
| **A second round, and an index in the seat entry** | Chosen. The round is from the patch that 0.4 set aside, which knew only copies |

**Wrong guesses.**

- A replaced log first condemned its whole folder. `RuleAnEmptiedDiskCountsAsLostUntilItHasServed` then never recovered: the control shard had resumed with empty disks, and the data shard's right logs were condemned with it.
  Each shard now has its own evidence, so a replaced log condemns only itself.
- We left the learner to save and beat by its timers, which take up to 350 ms. A staged handover then missed its moment. The learner now does both at once.
  The test then passed only by the luck of a tick, and failed again in CI: a beat's saved index was held back until the next tick had vouched for it.
  A replica without a seat vouches for nothing, so it now gives its true index. The leader then seats it at its next tick, as 0.4 did.
  That showed an older fault: the leader stopped a running holder for a successor that had died 45 ms before, since only the other seats had to answer its poll. The successor now must too.
- Comparing terms isn't enough for another tag, since failed ballots raise a folder's term without the others'. The term of its last entry is used.

**A sibling.** Only a seat's holder was reminded. While a new holder drains, the former one's disk stands for the seat, and an older copy of it passed. The state now keeps `former_reached`.
`sim.RuleAnOlderFolderIsFoundOutWhileItsSeatIsChangingHands` fails without that.

**Beside 0.4.** The new fields are at the ends of messages and entries, where 0.4 doesn't read, and a promise takes a place in which 0.4 matches only bare tags. So nothing waits for `upgrade finish`.
A 0.4 node's homes are still saved and sent back, and its `homes` file is left alone. Real nodes went from 0.4 to 0.5 and back one at a time, with a power cut and six moves of folders at each step: every count was right, and no disk was condemned.

**Cost.** A resume takes one more round trip and two more syncs in turn, and now waits for its founder's disk. Taking a seat takes one more sync. A log's note grows by about 20 bytes.
While a shard has nodes of both releases, a 0.4 node saves no promises and a 0.5 node has no homes, so a folder that is left behind just then is found out only as in 0.3. Keeping all of homes for those minutes didn't seem worth it.

**Tests.** Every machine in the simulator now looks the same, so the kinds `older`, `moved` and `left` again move folders to clones. 100 seeds of each of the six pass.
The planted flaws `promise-unheeded`, `promise-forgotten`, `seat-omits-progress` and `reminder-omits-keeper` are each caught.
