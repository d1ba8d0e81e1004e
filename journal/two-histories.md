# Telling two histories of a shard apart

What this says of lost maps has been replaced by [epochs](epochs.md).

**Problem.** A shard that resumes from older copies issues terms, indexes, incarnations and versions again. Raft knows two logs for the same by term and index alone.
So a node that returned on a newer disk never got its seat, its erasures were lost, and its log couldn't be handed back.

| option | outcome |
| --- | --- |
| Take each resume's term from the clock | Built, and undone. A term also ranks logs, so [old copies outranked intact replicas](bugs/0.4-short-1-old-copies-outrank-the-intact-replicas.md) |
| Raise the term once a shortfall is logged | Not built. Three nodes have no observer to log one, and the newer disk was the only evidence |
| Skip versions of the definitions at every resume | Not built. Each power cut would make all shards wait for each other |
| **List the resumes in the shard's state** | Chosen. A founding entry already has random Raft ids, so one of those names it. Names tell histories apart, and rank nothing |

**The rule.** A resume is short if another log has applied an entry in its place. Peers' beats and observers' words carry the list, so one comparison serves both.
It replaced the dating of observers' words by the clock, and a bound by incarnations. An emptied node gets the list with the log. A node saves it by itself only when a replica leaves.

**What follows a finding.**

1. The shard [logs a shortfall](short-resumes.md). Beside release 0.4, the map records the loss directly.
2. Only then is the newer disk told to give up its log, and only then is an observer's word replaced. So the finding needn't be saved.
3. Its node has the map take back lost tombstones, fields and event types, and hands the whole log back, matching fields by name.

Values stay `stale` although the events are back. The other two disks may have had events that this one lacks.

**Which side goes on.** The one whose nodes the map names. A replica ignores a peer that has resumed without it, if neither its map nor its log names any node of that history.

**Wrong guesses.**

- We meant to delete a kept log's `diverged` note, since the map would have the loss. But the map dates losses by versions, which are just what was issued twice. And old copies that lose to intact seats have events too, with no loss on record. The note now means only that no accepted risk dates the difference.
- The leader first turned the newer disk away at once. That node then translated its log by its own, lost map, which had the same version as the cluster's. Waiting for the loss's record ends that, since it makes new definitions.
- We took a map with a higher version for harmless, since the control shard's shortfall would follow. Beside release 0.4 none can be logged, and the simulator swapped two fields and lost an erasure. A control leader that is handed a map without its log's changes now goes on from its log.
- An accepted risk's loss used to decide how much of a diverged log was read, even if that risk had nothing to do with it. The rest was deleted unread.

**Cost.** A beat grows by up to ten bytes, and has the list only while two replicas' latest resumes differ. Every word to an observer has it. We measured neither.

**Left,** from reading.

- The state lists 64 resumes. An older short one is found only if the other history got as far as a listed one.
- A newer disk that has been through more changes of seats has the others count as older copies. The shard then asks for `accept-risk`, after which both histories' events count.
- If the shard has retired since its short resume, nothing is left to compare a newer disk with.
