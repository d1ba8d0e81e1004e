# What an accepted risk does to numbers and finished work

**Problem.** `accept-risk` takes a log back. What its lost tail said lives on in absent nodes, other shards' logs and clients, and all of them
compared numbers: a higher map version won, an equal definitions version was the same definitions, and a shard with three tombstones had the map's three.

**How we knew.** Outside checks on real processes got `ok` 0 from a returning map, from a client that stayed connected, and from a shard that had skipped a backfill.
The simulator had accepted risks, changes of features and erasures, but never in one run.

## Numbers

| option | outcome |
| --- | --- |
| Jump by 1,000, as terms did | Not built for maps: two resumes from one log jump to the same number. Staged for terms, that kept a shard from recovering |
| A random epoch beside each version | Not built: it tells two maps apart but not which is later, and every frame and row would carry it |
| **Jump to the clock** | Chosen for maps, definitions, terms and incarnations. Every comparison and wire format stays. It costs four more bytes in each stored event after a resume |

A definitions version has 32 bits, so it counts seconds, and a change waits rather than outrun the clock. A family is named by its slot and the version that made it, so it
needed nothing. Field and type numbers can't jump, as there are 64: the definitions list the versions that they skipped, and events of those lose the numbers that weren't shared.
Tombstones are compared by content, and a shard gives back any that the map lacks.

## Backfills

| option | outcome |
| --- | --- |
| Backfill every feature after any accepted risk | Not built: it flags everything for as long as a replay takes, when usually nothing had changed |
| A shard trusts a backfill whose end it has logged | Wrong on paper, and now a test: that is the end of its own replay, and the rows that others sent it may be on the lost disks |
| **A shard trusts the families that were filled in its own last definitions, and pleads for the rest** | Chosen. The control shard makes those families anew, and the usual steps fill them |

The plea has an id that the new definitions must name, since nothing else shows that they were made after the loss.

## What the mixed runs found

The first version passed every staged case. The new seeds then failed it in four ways, at about one seed in 100.

| seed | fault | fix |
| --- | --- | --- |
| `risks3` 3 | A resumed shard had lost its fence, and stored events under old definitions that missed the new families | The definitions imply the fence, and a replica whose definitions the map has left behind refuses calls |
| `risks3` 396 | A shard resumed among nodes that all had an old map, and served under it for seconds | It pleads even when nothing seems amiss, and serves only once that is granted. **So a resume now needs the control shard** |
| `risks6` 210 | The control shard resumed from an old map while running nodes had a later one, since maps were only ever pushed in reply | A control seat without a leader asks a node that reports a later version |
| `risks6` 30 | A coordinator joined a returned replica's tape of a hot key with the others', by log index, and counted events twice | Tapes of different histories are different series. Sending none from a minority was tried first, and did nothing: the others echo the replica's beats |

## What is left

- Two sides that can't reach each other can both serve, each with whole shards. No number can prevent that.
- Node ids skip 256, which two resumes from one map would share. A node is admitted by id and name together.
- Incarnations jump by at least 1,000, so they can repeat among three resumes of one shard within 17 minutes. Terms can't.
- After two resumes from different sides, a field number that each side had declared for itself can still be taken for the other's in stored events.
