# Epochs: refusing a forked map

## The problem

A control shard that resumes from older copies of its disks issues its map versions again. A node that returns on a newer disk then has a map of another history.
Release 0.5 tried to merge the two. The side whose control shard ran "outbid" the other with a later version, and took over the nodes that had joined there.

That needed a guess at which side should go on, and each fix added one: stamps, ranges of skipped ids, two timers, a count of who had sent which map. Bugs kept coming, from
[branch-1](bugs/0.4-branch-1-one-change-hides-a-node-that-joined-after-the-snapshots.md) to [meeting-2](bugs/0.4-meeting-2-accept-risk-skips-a-shard-that-former-seats-serve.md). Five were left:

- A lost joiner whose id had been given again couldn't hand its events back, and sometimes flagged nothing.
- Joiners that had kept running undid the other side's removals and changes of features.
- Lost joiners could stop a serving cluster until `accept-risk`.
- Two accepted risks could give two nodes one id.
- After 30 s, a node gave up its map for a lost one and joined its resume. The simulator then read `ok` 0 for 1 on 18 of 40 seeds.

Most of the verdicts were in the server's handshake, which the simulator didn't run.

## Options

| option | outcome |
| --- | --- |
| Go on merging, and mend each case | Built in 0.5 (`8fb9d9d5`), and removed in `8484a117`. A removal and a change of features have no union, so some side's confirmed change is always undone without a word |
| Keep more stamps | Not built. Any change makes one, so no bound lasts. And they can't tell an accepted loss from one that nobody knew of |
| Let the later or the larger side win | Not built. A stray copy of production can be both |
| Stop both sides until an operator chooses | Not built. A stray copy could then stop production |
| **List the control shard's resumes, refuse a fork, and flag both sides** | Chosen |

Within one epoch there is one Raft log, so versions order its maps. An epoch says from which version it went on. That is all that it takes to tell an ancestor from a lost map, however many changes have followed.
Events, tombstones and field names come back by union, through `velocity salvage`. The operator chooses the rest.

## Decisions within it

**The leader goes on from its node's map, and not from its log's.** A lost map can reach the nodes while the epoch is on its way into the log. The log is then forked from every node, the leader's included.
So the leader logs the epoch again, on the map that the nodes have, with a gap. Any node that took the first one is forked, and is salvaged.

**Recording a fork takes the numbers past the other side's,** as an accepted risk does. A shard's leader may have logged the lost definitions before the maps parted, and that shard would then never take another change.
At first a side then stored nothing until all its shards had logged the new definitions. [It needn't wait](bugs/0.6-leads-14-fork-in-an-outage-stops-healthy-shards.md).

**A side that can't record the gap stays silent.** It may hold whole shards and no control seat. So the word goes from node to node, and each saves it until its map has the gap.

**The gap is extended, and not left open.** An open end belongs to restores, which would close it. An extension is one small map every 30 s, and changes no definitions.

**A link outlives its handshake.** Two nodes can fork while it is open, and with equal versions neither would ever send its map. We considered the epoch's name in every frame, which costs the request path bytes for a rare fault.
Instead a node dials again when its epoch changes, and checks its peers' hellos again when its map changes. The simulated network keeps each link's hello and does the same.

**What can't be told is a fork.** The list has 32 epochs, since 0.5 reads a hello of 4 KiB at most. A node that has missed them all flags the cluster until it is salvaged.

## Before the upgrade is finished

A leader of 0.5 would leave resumes off the list, and its hellos have none. So no epoch is written until version 3. Keeping the merging code for that time was the alternative, and it is the code that was wrong.
The stamps stand in, and what they show is refused and flagged like any fork. They stay in use afterwards, for histories that parted before the upgrade.

They show less. If the cluster has made no change since, a lost map passes for its descendant, and is taken with a gap. Beyond 32 maps they show nothing, and we let the later map win.
Refusing there would turn away any node that was down during a busy hour of the upgrade.

## What went wrong on the way

- We first took two maps of one version with different digests for a fork. A test's hand-made hello then flagged its cluster, and so would any digest that two releases compute differently. That case is a plain refusal again.
- The first seeds passed too easily, since the simulated operator accepted the loss while it waited for a rollout.
- On real processes, a copy of a cluster flagged the original and itself stayed `ok` 6 for 11. Its dial was refused at one address and answered at the next, which hid the refusal. The simulator has no addresses.
- Two planted flaws weren't caught at first. A change can come before its epoch only while the clocks disagree, and lost definitions reach a shard's log only if its leader's maps are lost. Both now have a scene.

## Measured

A new kind of seed takes every disk back, lets both histories change features, erase and reshard, and returns some of the newer disks. It keeps either side and salvages all other disks.
It checks that no node takes a forked map, that nothing is `ok` from 200 ms after the meeting, and that every event of both histories counts at the end.

| runs | failed |
| --- | --- |
| 240 fresh seeds of that kind: three and six nodes, with resharding, and during an upgrade | 0 |
| 375 fresh seeds of the kinds with older disks, folders left behind and accepted risks | 0 |
| 11 planted flaws | all are caught |

On real processes:

| scene | at the meeting | in the end |
| --- | --- | --- |
| A running copy of a cluster of three, one of whose nodes has one address of the original | all six nodes say `stale`, and both sides store | `ok` 11 of 11, after one salvage |
| A newer disk returns at version 2, and all nodes run 0.6 | it is refused, and the others say `stale` | `ok` 10 of 10, after a salvage |
| The same with 0.5 on either side, and either map ahead | all say `stale`. The node rejoins by itself | `ok` 10 of 10 |

It removed 438 lines of the product and added 631. The design had hoped for fewer. The silent side, the links' second check and the stamps make most of the difference.

## Cost

- Each resume of the control shard makes one more map, and has every node dial its peers again. We didn't measure that.
- A newer disk whose history changed the map used to rejoin by itself. It now needs an operator, and its history's erasures come back only with the salvage.

## Left

- Until two sides meet, each says `ok`. Nothing can tell either from a cluster after a power cut.
