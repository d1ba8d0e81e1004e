# An observer that returned on its newer disk wasn't heard

**Found by** the record of clients' requests under faults. Release 0.5 has it too.

**How it showed.** All four nodes went back to snapshots, which nothing can notice. The node without a seat then returned on its newer disk, whose notes prove the loss. A card with five events stayed `ok` 1.

**Cause.** A node asks each observer once, before it tells it anything. It had had that answer from the older disk. So it sent its progress, which replaced the notes.

| option | outcome |
| --- | --- |
| Ask again whenever the observer restarts | Not built. Nodes don't know each other's processes, and a word on its way could still arrive first |
| Let the observer keep such a word until the log has recorded the loss | Not built. Sometimes only the map records it, and the observer would then never learn of later progress |
| **The observer replaces the word, and adds it to all its later answers** | Chosen. A node repeats its progress until an answer has it, so it gets the word too. This waits for cluster version 3 |

**Left.** Those words are only in memory. They are lost if the observer saves the new ones, and stops again before any of its answers arrives. [They are saved now](0.6-leads-7-observer-forgets-its-proof.md).

**Test.** `sim.AnObserverThatReturnsOnANewerDiskHasTheLossFlagged`.
