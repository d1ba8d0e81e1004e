# A backup says what it lacks, and a standby has what its source has

Seventeen bugs in backups and standbys of 0.4 had the causes below. Most took no fault. The former seeded test changed neither features nor retention, so it saw none.

## Definitions

They travelled as a feature file, which a standby applied as a change of its own. A file has no dropped types and no zone rules, and a change keeps old names and opens gaps.
Now the manifest has the stored definitions, and a blank standby adopts them in one change of the map.

| option | outcome |
| --- | --- |
| A standby is blank until it has a position | Unsafe: a killed restore stores events before its first position, and their numbers would change meaning |
| Skip the earlier versions, as after an accepted risk | It would hide such events, but brings in the rules for reissued versions |
| Adopt first, and only then begin the restore | Chosen. A blank standby has never stored an event, and its backup is ignored |

The new families take free slots, so a slot never means two things in versions that are in use together. If they don't fit, it takes two steps.

## What a backup lacks

A restore inferred that from the ends of gaps, and by comparing round numbers with event times. Now each round records it: entries that left a log unread, and the parts that it pruned, each with the last round that they concern.

| option for a window that grows back | outcome |
| --- | --- |
| Prune by log time, as the log does | A quiet log keeps events for longer still, and an erased hash would stay longer |
| Only flag the gap | An outage for a window, although the source has the events |
| Read the logs again | Chosen. What is missing then shrinks to what the logs lack |

**It costs** a whole copy, and a whole load on the standby, whenever the longest window of an aged cluster is lengthened, and once for a backup that 0.4 wrote. That wasn't measured; a first backup copies about 6.5 million events a second.
Copying only the old events would need each event's place in the log, which the stream doesn't have.

## Gaps

The first design kept the standby's rule for closing: close mine if the source's closed gap ends later. Three more bugs showed that comparing ends is wrong, since the two gaps may be of different events.
So the standby now gets the events. A longer retention rewinds its positions in the same change of the map, and it loads the parts that have older events, its own included. It then has all that its source has within the retention, and lowers its gaps to the source's.
Two tests expected a standby to stay flagged for old events that its source had. They now expect it to load them, and one expects the flag after a promotion.

In the other direction, a cluster takes gaps only while it lacks the other's events, and only up to its own promotion.

A wrong step: gaps that are added up lose their zeros, and a note without a type says that the source never declared it. Every returning region then flagged everything. The tests on real processes caught it.

## Positions

| option | outcome |
| --- | --- |
| Refuse a position past the log's end | Misses a log that has grown past it again |
| Index and term | Both histories elect the same next term |
| A hash of the entry | Pruning and erasures rewrite entries |
| Terms and log times, back to an entry with rows | Chosen. It reads at most 16 entries twice for each stretch |
| Give the cluster a new life | A second rollback to the same snapshot would get the same one. The manifest marks the rounds instead |

Until its backup is restored, a cluster that went back doesn't flag the events that it lost.

## The seeded test

`backup.APairOfRegionsIsNeverWrongAndPassesOnNoNeedlessFlag` runs the commands' real code against nodes in memory, with changes of features, expiry, killed restores, rollbacks, moving keys, switches and forced promotions.
On 0.4, 25 of its first 26 seeds failed: 18 with a wrong value, and 7 with a needless flag. With a wider mix, [they find six of the bugs](seeded-regions.md).

It then found two mistakes in the new design, on 3 seeds of 500, which all pass now.

- A cluster that lengthened a window while it was active never went back for its own expired events, and took the other's word as a standby. So an active cluster rewinds too.
- After a forced promotion, the former active cluster took the new one's word for its own last events, which had expired in the one and never reached the other. It now keeps its gaps up to the end of the other's. Keeping them all was tried first, and left a needless flag on 4 seeds of about 1,500.

Seed 953 showed a third. An event that is copied again keeps the round of its first backup, so a cluster that had passed that round while it was pruned skipped it. The manifest now marks the rounds that read the logs again.
