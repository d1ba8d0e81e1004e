# A damaged log left no room for its shard to resume

**Found by** the test of earlier leads, in release 0.6.

**How it showed.** A node with 380 MiB of data on a disk of 683 kept its damaged log, while another node was dead. After `accept-risk` it filled its disk with a copy, and the shard stayed down.

**Cause.** The resume needs that node to have the whole log, and the kept log goes only once its shard serves. Each waits for the other.

**Fix.** If the disk has no ample room for the kept log's entries a second time, each kept file goes once the node's new log has saved the same entries (`replica.Overlap`).
So the node never lacks an entry that it had, even if the only sound peer dies halfway.

One shared entry proves that all before it are shared. Index and term can't show that, since a shard that goes on from older copies uses them again. The bytes can't either, since packing, pruning and erasures change them.
So we compare an entry's index, its log time and its first event's id.

**A second cause.** With that alone the shard resumed, and then refused writes. The node had 419 MiB where its peer had 308, and so was in its reserve.
A replica that catches up writes its log in haste, a third larger, and leaves the rest to the packer. But the packer waits for 512 MiB of room. Now nothing is written in haste while the packer waits.

| passed over | why |
| --- | --- |
| Delete the kept files on the peer's word | Until the copy is whole, one disk would have the only copy |
| Delete them as a copy of the peer's files arrives | An unfinished copy is thrown away when its lender dies |
| Let the shard resume before the node has the whole log | It would acknowledge events on a majority of which one has no history. That is [another bug](0.4-B26-resume-waits-for-a-copy.md), and would still need the room later |

**Cost.** Such a node follows the log entry by entry, which is much slower than copying files. With under 512 MiB free, an import or a catch-up takes more CPU.
If the kept log has lost its state too, its last definitions may go with its early files. It is then treated like one whose early files have expired.

**Tests.** `sim.AShardResumesBesideAKeptLogOnADiskThatIsFourFifthsFull` enforces the disk's size. `sim.AKeptLogShrinksOnlyAsItsReplicaSavesTheSameEntries` loses both other disks halfway, and requires every event.
