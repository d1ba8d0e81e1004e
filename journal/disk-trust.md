# One verdict on a disk

**Problem.** Whether a replica's disk could be trusted was spread over a reserved id in the witness, two flags in memory and the tag of the Raft id. Three bugs
([1](bugs/reader-1-older-folder-forgotten.md), [2](bugs/reader-2-hole-trusted-after-reboot.md), [3](bugs/K2-folders-left-behind.md)) came from the gaps between them.

**Decision.** The witness has a *standing* for each replica: unknown, unproven, proven or lost. It is the only copy, so nothing in memory can disagree with it, and it changes in one store.
An unproven replica's progress is recorded too, so a rollback while it rejoins is seen.

A reboot erases the witness. The folder's record of a loss is the new tag in the log, as before. What was missing is the time between finding the loss and saving that tag.

| option | outcome |
| --- | --- |
| A file that stays until the replica serves | Not built. If its removal is lost, a healthy disk later counts as lost, and one real loss then needs an operator |
| Make a hole in the write-ahead log, and hold its release | Not built: one closed replica would pin the log, and the hole condemns replicas that have recovered |
| Open every shard log on the loop, to change its id at once | Not built: the start would wait for all of them in turn |
| **A file that the next opening turns into a log without a Raft id, and then removes** | Chosen. Both steps are in the job that opens the files, so there is nothing to order, and repeating them does no harm |

A loss that is found while the node runs needs no file. The replica still holds its writes, and the hole isn't released until they are logged or written again.

A log that is *ahead* of the witness used to count as lost. It now only loses its proof, and the tags decide: that is what a folder looks like when it comes back from another machine.
