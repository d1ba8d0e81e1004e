# One rule for the copies that an erasure covers

**Problem.** Five bugs in two releases had one shape: an old copy got a time after its tombstone, and passed for new. Each fix added a case: a second tombstone if the first was late, another search if the second was, and one regardless if a node was silent too.
The coordinator, meanwhile, judged by an identifier's latest tombstone alone.

**The rule.** A copy is old for a tombstone that is dated at or after the earliest time of any copy of its id. It has two halves.

- *Judging a copy.* One function asks whether an identifier has any tombstone in a span of time. Replicas use it for a copy's own time, and coordinators for the time that a recall gives.
- *Dating a tombstone.* Copies that were taken before their replica knew of it were never judged. So an erasure ends only with a tombstone that no such copy is dated after.

| where such a copy may be | what the erasure does |
| --- | --- |
| in a log | searches, and goes by the newest |
| held by a replica that answers | waits up to a second for that to drain, and then searches |
| held by a silent replica | goes by the latest possible time: 2.75 s after the tombstone was seen in effect |
| in another region | waits for the restore and searches, or goes by the latest possible time, 62 s after the request |

| option | why not |
| --- | --- |
| Judge by the log's order, with no clock | A replica has counted a frame before it is logged, and shards would disagree on one event |
| Always date the first tombstone 3 s ahead | Every erasure would be slower, and a long list, which is in effect later than that, would still need a second |
| Refuse on a standby | One whose source is lost could never erase |
| Store the standby's later tombstone at once, and return | The source's new events would lose the identifier after the command had ended |

**Wrong guesses.** We first kept "every node answered" as the test of the third row. A node that has just returned answers, and still holds its replay.
The span was first half open, and so missed the search's own tombstones, which are dated at the end of time. Existing tests caught that.

**Cost.** With a replica down, or one of release 0.4, an erasure stores two sets of tombstones and takes at least 3 s longer. A second set is now always followed by a look at the nodes.

**What stays.** A source that doesn't restore its standby's backup takes an undated replay for new after an erasure there. The bound for a silent replica rests on the tolerance for clocks.
