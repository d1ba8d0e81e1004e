# A node joined a resume that it knew to be short

**Found by** a trial that woke the loop once more after each sync. A scenario then failed: a replica served at entry 80 of a log that had reached 83.

**The scene.** Three nodes go back to older copies, and hand all seats to three new nodes, which store an event. Everything loses power, and the new nodes stay down.
Two of the first three return on disks from the lost history. The third has the present map, and knows where the seats are.

**A wrong guess.** The wake had nothing to do with it: unchanged 0.5 fails the same check on 16 of 80 seeds. The check also looked mistaken, since it compares indexes of two different histories.
That is why it passed on the scenario's own seed. So we read the event's card every 50 ms instead. On 18 of 40 seeds, 0.5 said `ok` 0 for an acknowledged 1, for up to a second.
On 11 of the 80 seeds the cluster did not recover once all six nodes were back. In the three that we read, the control shard waited for `accept-risk`.

**Cause.** After 30 s the third node [took the lost map](0.4-branch-3-lost-map-still-splits-off-the-new-nodes.md), so that the other two could resume. It asked for a loss to be recorded, but the data shard served before the control shard had done that.

| option | |
| --- | --- |
| Hold back the resume until the loss is recorded | The cluster would still decide by itself to go on without events that it knows of |
| **Never take such a map** | The shard waits for the absent seats, or for `accept-risk`, which flags before it serves. It deletes the wait and the count of senders |

**Test.** `sim.ANodeThatKnowsOfLaterSeatsTakesNoPartInAResumeWithoutThem`. The seats' return passes on 40 of 40 seeds.
