# Observers outside a shard

**Problem.** Two of a shard's three disks go back to snapshots and reboot, while the third node was down. [Its own nodes can't tell](what-no-node-can-tell.md#most-disks-go-back-unseen), but a larger cluster has others.

**Decision.** Each node tells the next four in the map how far its serving logs are saved, twice a second while that changes. They save it, and answer with the most that they have known.
The answer is an ordinary reminder, so the verdict is the one that a peer's beat would bring. A beat says whether its sender's observers have answered, and a resume counts on no majority that needs such a disk.

| choice | options | why |
| --- | --- | --- |
| who observes | the control shard; two nodes for each shard; **the next four in the map** | The control shard may be on the very disks that went back, and would log every node's progress. Four links a node leave two nodes outside any shard |
| how long a resume waits | not at all; for ever; **15 s**, [until 0.6](waiting-for-observers.md) | Without a wait the answer races the resume. With no end, three nodes of four couldn't serve after a power cut until the fourth did, or an operator accepted a risk. That is far likelier than the fault itself, and breaks a promise |
| for how many | one; all; **all for 2 s, then one** | One may have lost its own disk, and one may be gone. The 2 s always pass, since an older map [may lack some](bugs/0.4-resume-1-old-snapshot-knows-no-observers.md) |

We first waited 30 s. `AShardResumesWithoutAFormerHolderThatNoReplicaReliesOn` allows a resume 20 s with the fourth node off, and failed.

**Measured.** Four real nodes, with the fourth started 8 s after the others: 0.4 gave `ok` 5 for 25 events, and now the shard waits for `accept-risk`.

**Cost.** A cluster of three sends and writes nothing more. In a larger one under load, a node sends up to 16 small messages a second, and writes two small files every 2 s. An idle one tells once a minute.
No request waits for any of it. We didn't measure whether those syncs show in the tail.

**Left.**

- Three nodes, and observers that are all emptied. Those that are down [speak when they return](late-observers.md).
- Copies from the last moments. Telling takes up to 0.75 s from an event, and saving 2 s more. Closing that would put an observer on the request path.
- Events that a shard without a leader holds only in its write-ahead logs.

**Planted flaws.** The observers hid two, by finding out disks that their tests needed to go unnoticed. `resume-on-notes` now also takes out the wait, and `unfilled-taker-serves` has a test whose observers have forgotten.
