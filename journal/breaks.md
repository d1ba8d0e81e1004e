# Breaks: a resume that nothing vouches for is written down

## The problem

A cluster that returns on snapshots can't tell that it went back, since all its nodes agree. Release 0.5 [looked for signs](regions-on-snapshots.md): a backup round that the logs lacked, a pause in the backup's rounds, and the last event that the other region had restored (a *landmark*). Each was added for a case that the others missed, and these cases were left:

| case | what 0.5 said |
| --- | --- |
| A replaced region returns on snapshots from after its last backup round | The promotion's gap closed without the last events |
| A standby accepts a loss | The closing reached the active cluster, which still waited for those events |
| Either region ran 0.4 | There was no landmark or list of rollbacks, so the gap closed |
| A lone cluster goes back, and its backup sees that | It only warned. 25 acknowledged events read `ok` 5, and `ok` 20 after the restore |

A seeded test returns any region but the active one on a snapshot of any moment. With a prototype's copy of that test, 0.5 failed 11 of 100 seeds.

## The choice

Nothing can prove that a rebooted disk is the latest. But a shard does know when it resumes without such proof: most of its disks have no [witness](../docs/formats/witness.md), or an operator has accepted the risk. It logs that as a *break*, from the time up to which its log is known to be complete until the resume. Whatever it has lost lies in there.

| option | outcome |
| --- | --- |
| Another detector | No sign exists for snapshots from after the last round |
| Flag every break | Every power cut would need an operator |
| Flag every lost round | A replica that is behind, or a node with an older map, looks the same for a moment. One false alarm would flag a healthy cluster for its longest window |
| Flag a lost round only with a break, and let no region with a break close a promotion's gap | Chosen. A prototype of the regions' half deleted 493 lines, added 133, and passed 1,000 seeds |

The cost is one `accept-loss` after a replaced region has rebooted, or after a cluster has gone back to snapshots.

## How a shard's break travels

| step | why |
| --- | --- |
| The founding entry has one bit | Every replica then knows of it before any serves |
| The leader logs the end afterwards | The founder's clock may be wrong after a reboot. The step can't be the one that marks the log complete: that waits for a rollout after an accepted risk, and the rollout waits for the break |
| The leader repeats it to the map, and reports no rollout step until that has it | A demotion or a retirement can't end without it. A control shard that loses maps gets it again |
| Tails carry it | A backup needs no control shard. A restore also asks before it records that it has passed over its own events, since a shard serves before the map has its break |

## Wrong guesses

The prototype passed its 1,000 seeds, and so did the first full version. A second seeded test found more. It mixes cluster versions, loses backups, accepts losses so that one open gap doesn't excuse all later ones, and runs 200 steps in place of 70.

| guess | what showed | now |
| --- | --- | --- |
| An upgrade can add a break of no length for all earlier ones | A region that went back and was upgraded before it heard of the promotion vouched for its lost events. With this and a lost mark, 22 of 400 seeds failed | The table has `upgraded_at_ms`, and any earlier time may lie in a break |
| So that break can simply begin at the dawn of time | Not tried: a cluster restores its own events from within its breaks, so a new standby's first backup would double its log | Of that time, it restores only what it doesn't vouch for |
| A claim of a final backup closes its source's gap | Two planned switches closed the gap of an earlier, broken term | A claim sets an open gap aside, under a name of its own |
| Such a gap can simply stay open | The older seeded pair, at 48 seeds in place of 24, found that it never passed with time: each restore of the standby's backup moved its end | Only a region that still takes events in that term moves it |
| A standby's copy of a promotion's gap needs only the final backup | After a switch back, a later reboot kept it open, and it then reached the active cluster | It closes once the standby follows that cluster again, and the source has no such gap |
| Only the table of a region that yields needs its breaks | Its backup from before it had yielded still vouched for all events up to the mark | Both use one function |
| A standby takes any backup's term at its first restore | One that had gone back to before its own term took itself for that term's demoted region, and skipped its follower's gaps | It follows nobody until the next term |
| A file's latest round says whether it has events from within a break | Found by reading: a file can mix those with later ones | A file is read if its earliest event is from before the break's end |
| Any map of version 3 that lists no breaks is an upgraded one | A cluster that was still being founded got an extra map, which upset three scenarios | It waits for the cluster's id |

The second test's other failures were regions that had lost the mark with their backup, and so took themselves for active. That takes [a lease](lease.md).

## Two holes that a recorder found

It ran real processes through rollbacks, and checked every answer. The seeded tests had gone back only between commands, and with every shard up.

| what showed | cause | now |
| --- | --- | --- |
| A standby went back while `restore --follow` ran. After a planned switch, 1,084 events read `ok` 1,013. Release 0.5 has this too | A pass that was under way recorded its position on the older cluster | A position is refused if the control shard has resumed, or the map has learned of a break, since the pass began |
| With one shard still down after a rollback, the other said `ok` 1 for 5 | The backup looked for a lost round only once every shard had answered | While a round waits, it asks the shards each second, and flags on the word of those that answer |

For the first, comparing the position with the one that the pass began from isn't enough: the snapshot may be from between that and the pass's rows. The control shard's resume is in the map before any other change, so that check has no race.
A data shard's break reaches the map later, and the shard may have gone back without the control shard. So a standby also takes its positions back when it learns of a break. Rounds can't be dated by when they were loaded, as in a first restore, so it keeps three checkpoints. Loading everything again at each power cut was the alternative, at ten times the cost of new events.

### The first hole, before the upgrade is finished

A map of cluster version 2 lists no resumes, so that check passes there. A test of the real commands shows what follows: after a planned switch, the standby is `ok` with 2 events of 3, though it has finished its upgrade since.
Going back between two passes does no harm. We weighed three fixes, and built none.

| option | why not |
| --- | --- |
| Have a leader of 0.6 note each resume in a new member of the map, which 0.5 would keep | It needs a new map after every resume. Under version 2, nodes compare maps by their digests, so that would change which returns they take for a fork, in clusters that still have nodes of 0.5. It would not help under a leader of 0.5 |
| Have `restore` compare each shard's Raft term before and after a pass | The standby can still go back between that look and the change that records the position. Every election would also cost a pass |
| Tie a pass to one process of one node, which no rollback outlives | Nodes of 0.5 can't check it, and a restore could no longer move on when a node fails |

Each would be a second mechanism for a state that `upgrade finish` ends, and none covers that whole state. So it stayed a limit, as it was in 0.5, until [a fourth fix](bugs/0.6-leads-4-standby-keeps-a-hole-from-before-the-finish.md) mended the hole afterwards.

## Checks

- The first seeded test of regions passes 1,000 seeds, and the second 300.
- In the simulator, running machines are copied at any moment, and return on those copies or on empty disks. Every acknowledged event that a shard then lacks lies in one of its breaks, in 180 of 180 seeds.
- Eighteen planted flaws, one for each rule, are caught.
- On real processes, the 25 events read `stale` 5, and `stale` 20 after the restore. Three reboots under load, with `backup --follow` running, flag nothing.

## What it leaves

- A cluster that goes back when nothing knows better says `ok`. That includes a backup that went back with it, unless the cluster has been replaced.
- Before `upgrade finish` there are no breaks or epochs, so a standby that goes back in the middle of a pass has a hole, until release 0.7 loads its backup again.
- A caller whose events were acknowledged does not notice a rollback. [An import and a consumer do](bugs/snapshots-imports-and-consumers-outlasted-a-rollback.md).
- Snapshots that include the machines' memory restore the witnesses too, so they make no break.
