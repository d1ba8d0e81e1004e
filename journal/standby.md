# A standby that is only a restore

**Problem.** There was no second site. A restored cluster had no 30-day value for a month unless its operator accepted low counts, and it couldn't stop its source.

Regions never talk. A standby reads its source's backup, and a promotion writes one small file there. Only the options marked as chosen were built.

## Where a cluster keeps what it lacks

| option | verdict |
| --- | --- |
| In the definitions, as imports' gaps are | Every second would be a new set of definitions to link in every client, and a gap there has an end but no start, so no age |
| In each shard's log, and in replies | The truest, since a replica would date its own values. But it changes frames, entries and replies, for a cluster that mostly isn't asked |
| **One table in the map, read by the coordinator when a call ends** | Chosen. An active cluster pays two comparisons a call. An old map only makes values seem older |

Two changes make an old map wrong, and not just old: a demotion, and a new gap. Both set a flag, and the controller then runs a change of features that changes nothing. That fences and drains every shard, with code that the simulator had long tested.
So a demotion takes about 2 s, ends by itself if its command is killed, and waits for any backfill.

The cost is a map a second on a standby, which is why the control shard's log is now trimmed. A replica without a majority can't say whether it had the last restore, so such values are `unavailable`.

## Echoes

Each cluster's backup must have the rows that it restored, or a third couldn't be made from it. So a restore has to know them again.

| option | verdict |
| --- | --- |
| A flag on restored rows | The source can't tell its own from a third cluster's |
| The cluster that a row came from last | Enough for two, but a row goes round a ring of three for ever |
| Its arrival, against the time up to which the cluster is whole | An unacknowledged event may be logged before that time and be in a later round |
| **The first cluster's life, and the round of its backup** | Chosen. It is a stamp behind the id, which live events don't have. Lists name their origins, so a cluster that fails back reads none of its own parts |

A life ends with an accepted risk, so a cluster then takes its own rows back. Rounds are numbered by the time: with a count, a backup that was replaced by an older copy would reuse numbers that a standby had passed.

## Who may be promoted

A demoted cluster names one backup as final, and the claim is a conditional write there. If each of its backups could be claimed, two standbys could both win. A standby that follows another backup inherits the place.

A forced promotion writes the same file, gives the store 2 s, and otherwise leaves it to the next restore. A plain restore never marks: a copy for testing would stop production.

## What the checks found

`backup.RegionsNeverVouchForAnEventThatTheyLack` runs the real commands in random order on two and three clusters, and checks each one's claim after every step. Real processes had passed the whole drill before it found these:

- A cluster restored a backup that told of a later term of the cluster that it had a gap for, and shortened that gap. The backup's source had the same gap.
- A standby took a backup for another history's if that didn't name its active cluster, as an old one of its predecessor doesn't. It went back a term, and could have claimed that term twice. Clusters that take turns now share a name.

Two old tests failed on the first version, rightly. It fixed a gap's end when the restore began, so a killed restore's windows would have passed it.

The simulator's kinds `demoted3` and `demoted5` demote and promote under faults, and check that nothing is stored or `ok` from the end of a fence.

## Age

These are the greatest `age_ms` of single runs, with three nodes in each cluster on busy cores. Each includes a second for the clocks.

| while | age |
| --- | --- |
| the load was light | 2.6 to 3.3 s |
| the features changed | 5.6 s |
| a node of the source was paused | 10.5 s |
| a shard of the source retired | 13 s |
| a node of the standby was killed | 12.7 s at first, and now 2.7 s |

A switch took 2.6 to 3.2 s, and a forced promotion 0.7 to 0.9 s.

An import repeated its offer to a dead leader only after 10 s. Repeating it whenever the lane stalled logged a slow import twice, so it now repeats when the node's own replica has a new leader. Offers to other nodes' shards still wait.
A standby doesn't pace imports, since it has no live writes to protect.

The first timing at 165,000 events a second had the source on quiet cores, three a node, and the standby on busy ones.
The age reached 9.4 s, and every age was true. That standby restored only 162,000 events a second. Two runs with both clusters on busy cores gave 5.1 and 8.6 s, but their source refused most of the load.

In that run the source went from all answers `ok` and a p99 of 29 ms to 98.1% and 1 s. But both clusters shared a disk, and the commands shared cores with the load.
So a second source was run with and without `backup --follow` alone, in turn. It was past its limit, and gave 87.9 and 82.1% `ok` alone, and 86.9 and 82.2% followed.
Following thus takes little of its capacity.

On a quiet machine, with the backup in a folder in RAM, and no change to how the commands follow:

| at 165,000 events a second | cores a node | result |
| --- | --- | --- |
| `BenchmarkStandby`, one run of 25 s | 4, in both clusters | The greatest of 19,906 ages was 4.9 s, and all were true. The source's p99 was 4.5 ms, on a disk that the standby shared. A switch took 3.2 s |
| `BenchmarkFollowing`, two runs of 15 s | 6 | p99 was 1.43 and 1.52 ms alone, and 1.41 and 1.42 followed |

So the age is under 5 s with almost no margin. Imports had also become faster meanwhile, so the quiet cores aren't the only difference from 9.4 s.

### Where the 4.9 s went

We timed each step of a restore, on a standby of three nodes under a light load.

| part of the greatest age | seconds |
| --- | --- |
| the allowance for clocks | 1 |
| the time between two rounds | 1 |
| writing a round, and noticing it | 0.2 to 0.5 |
| waiting for a majority to say that it has saved the events | 0.2 to 0.3 |
| changing the map, and proving that | 0.35 |

That makes 2.8 s. The last two wait for replicas' beats, and the standby's workers are idle meanwhile. At the peak they cost more than they seem to, since the next pass has that much more to load.
If loading keeps a standby busy for a share *u* of the time, a pass lasts 0.6 / (1 − *u*) seconds, and the age has two passes in it. A node of four cores has one worker, so *u* is about two thirds, and two passes take 3.6 s.
That is arithmetic which fits the 4.9 s. We couldn't trace the peak itself, since the source collapsed on the cores that were free.

| option | verdict |
| --- | --- |
| Ask for beats at once when something waits | It would speed up every change of the map. But it changes membership's traffic, for the sake of one command. Not built |
| Load parts ahead, and keep passes in turn | A pass would still wait for the newest round. On paper 3.1 s. Not built |
| **Let up to four passes load side by side, and end in order** | Chosen. They overlap only on a standby, and only while no role, feature or gap has changed on either side. Erasures are still applied before the next pass begins |
| A round every 0.5 s | Twice the files for a quiet cluster, which has 5 million already |
| **The same, only after a round of 30,000 events** | Chosen. Such rounds fill parts anyway |

These are single runs of `BenchmarkStandby`, of 20 s at 70,000 events a second. The standby's nodes had one core each, which makes them about as busy as larger ones at the peak. The host withheld some CPU.

| | the greatest age, s |
| --- | --- |
| as it was | 5.4 |
| only rounds every 0.5 s | 5.0 |
| only passes that overlap | 4.3 |
| **both** | 3.5 |

At the peak on a quiet machine, as above, three runs then gave **3.7, 4.1 and 4.2 s**, and switches of 2.8 to 3.0 s. The arithmetic says 2.6 s, so about 1.4 s are still unexplained. Stalls of the disk that all six nodes share are the first suspect.

Following into a folder on the nodes' own disk gave a p99 of 2.72, 1.70 and 1.56 ms, against 2.27, 1.48 and 1.30 just before. So it costs 0.2 to 0.45 ms there, where a folder in RAM had cost nothing.
We didn't time whether the shorter rounds are part of that. The first run missed 2 ms even without a backup, while the host withheld 0.09 of a core.

## What is left

- A source that is cut off from its own backup, and not from its callers, goes on after `promote --yes`. Nothing can tell it.
- An erasure after a forced promotion can't tell a replay of the gap's events, sent without a time, from a new event. A recorder found that. `erase` first only said to repeat it, which hid a leak behind a warning.
  Such writes are now refused, as while a shard is down. The cost is that events from an erased address aren't stored until the gap closes, by a restore or `accept-loss`.
  Dropping the identifier from them would make a new customer's counts low and `ok`. Repeating the erasure by itself would delete events that nobody asked to erase.
  The exact fix, which isn't built, is a tombstone for one identifier of one id, which the restore of the lost region's last events would add. The index finds rows by identifier alone, and corrections compare one batch of tombstones with all before it, so both would have to change.
- A returning source serves until its `backup` has run once, since nodes don't read the store.

## Following `accept-loss`

At first a standby only ever widened its gaps. So a feature that its source served after `accept-loss` or `import --complete` was unavailable for a month after a switch.

| option | verdict |
| --- | --- |
| Close all gaps whenever the source does | A standby may lack old events that its source has, and nobody accepted that |
| Copy the source's gaps over its own | The same, and it forgets what had expired before its first restore |
| **Each feature remembers how far it was closed, and the backup carries that** | Chosen. A standby closes a feature's gap if its own lack ends no later. A third cluster follows the second in the same way |

Its own lack is what its log had let go when a window was lengthened, and what its restores left out as too old. The time at which it declared a new field isn't, since it loads no event with that field before.

A test with real processes then found gaps echoing. A source that had just been demoted took its follower's gap from that one's backup, which was a second old, and passed it back in its final one.
It now takes no gaps from its own follower, unless it loads events from it too.

Working this out also found a low value. A restore left out old events in silence, trusting the source to report its own expiry. But a log goes only in whole files, so the source could still have them.
A window that was lengthened later was then whole on both, and lower on the standby. A restore now notes that gap itself.

## Founding

A node that restarted during `init --standby` had forgotten the flag, and if it then led, it founded an active cluster. Saving the flag wouldn't cover a node that died before it was told.
So a leader that hasn't heard from `init` since it started draws no id. `init` tells every node again each 100 ms.

## What the importer could forget

Exports still restore, as the manual of 0.3 says, so the importer still has to notice them. What went is its guessing at *which* export some rows are of: naming a restore by a hash of its first rows,
a tally for each file, and dating the rows that no note accounts for. An import that wasn't shown whole now simply stays on record, until the same files prove whole, or a whole export is named with `--complete`. That also ended a known issue.

A first try deleted the check of the latest row too, and let any import end another's open gap. Four tests of earlier finds then passed a history that they had been written to refuse, so both stayed.
The search for an export among the files stayed for the same reason: it flags before the first row, and spares a cluster's own export.

In all, "Stop guessing which export some rows are of" took out 196 lines and added 81, tests included, of about 1,250. A second reading found no more that can go while `import` restores exports:
each remaining rule has a test of a low value that it prevents. Refusing exported rows in `import` would delete nearly all of it, and break the documented restore of three releases.
