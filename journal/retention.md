# Keeping less than twice the window

## The problem

The log kept every event whole for the longest window and the id memory: 62 days for a window of 30, which is 31 TB a copy for Tallowmere. One 400-day feature on payments kept every login for 802 days.
And `id_memory`, which shortens all that, could be set only at the founding.

## Why the second month is there

Let W be a window with its bucket, and M its id memory. An event of between W and W + M ago counts nowhere, but it hides any copy that is up to M later, and that copy may be in the window.
The copy may be in the log already, or be imported tomorrow with any time. So nothing about the log's present contents shows that an old event is no longer needed.

| reader | needs of an event in the second month |
| --- | --- |
| the judge, the recompute, the audit, a rebuilt or copied replica, a shard that takes a key | its id and time, and all that decides whether each long feature would count it on which key |
| a restore, a standby, an import of an export, a kept log that is handed back, a regrouping | the same, in a form that can be placed on other shards |
| a new feature's backfill, `explain --at` | the same, for a feature or a time that nobody knows in advance |
| the recall, after an erasure | its id and time |
| a revision | nothing. It has its event's time, so both leave the window together |

## Options

| option | bytes in the second month | why, or why not |
| --- | --- | --- |
| Drop the month, and keep only the events that have a later copy with another time | about 0 | Not built. An import can bring such a copy afterwards. And copies with different keys have different homes, so finding them takes a join across shards |
| A stub of a new kind: id, time and features | about 20, by a paper design | Not built. That left out the key, without which a replay on another card would be hidden. With it a stub is as large as the next option, and every reader in the table needs new code |
| Turn the home into a slim guest | about 30, by arithmetic | Not built. Exports, backups, backfills and retiring shards read only whole events, so a restored 30-day feature would be flagged for a month |
| **Take out the identifiers that no feature still reads** | 31, from 85 | Chosen. An erasure already makes such events, so no reader changes. Pruning already writes segments again |

The same rule gives retention by type: an event goes once its type's features are done with it.
Integers and labels stay, at 2.4 bytes, so a new sum or filter on the card is still backfilled at once.

The price is a new long feature on another identifier, which waits for up to a month. So a log is lean only if the feature file says so, also in a new cluster.

## What had to hold

- **What is pruned is a gap, and lasts an id memory longer.** A gap of a field has one end for all features, so it couldn't say that. These gaps are kept among the expired copies, under names of their own, which exports, backups and waivers already carry.
- **A backfill goes by the former features.** Shards prune by those until they have the change. The gap is dated by the backfill's end, which is late by its duration, and needs no report from the shards.
- **Hidden features and resets count as readers.** The audit compares hidden features too.
- **A backup that paused has missed something,** although no entry has left the log. Rows age from when they were logged, so the time of its last whole round decides that, also for imports.
- **A standby prunes for longer than its source,** since it takes a change later. It loads the older events again, as it does for a longer window.
- **Segments that were pruned already are pruned again** when the log gets leaner. With a 400-day feature, guests leave at the very age at which logins now do, so no old segment would have fallen due.
- **The recall took an entry that was still in the log for proof that its row was.** For an id with many copies it now checks the rows.
- **A pruned type's ids leave too,** by the classes that guests have in the id files. At 12 bytes for 802 days, a login's id would otherwise take more than its row does for 62.

A young cluster has pruned nothing, but no shard's report can say so. One that is founded lean notes the time, by the control leader's clock. Any other assumes the worst.

## A shorter id memory

A group's records and id files depend on which copies were one event, so its rule can't change. Each group keeps the rule that it was made under, and so becomes a misfit, which the cluster [replaces by itself](placing-and-splitting-groups.md).
That took about 60 lines. Backfilling the features as new ones would have flagged them all for 34 hours.

Earlier releases ignored `id_memory: 24h` in the file of a cluster with the default. That is the very line that an operator now wants, so it has become a change that needs `--yes`.

## Measured

One real node took 70 days of the aged history under a leaping clock, at 2 million events in 30 days. These are single runs. That traffic packs into 56 bytes an event, against 85 for the everyday mix with UUIDs.

| | log, MB | id files, MB | share | id filters, MB |
| --- | --- | --- | --- | --- |
| the default | 232.6 | 48.1 | 1 | |
| lean | 161.9 | 47.6 | 0.75 | 4.5 |
| `id_memory: 24h`, applied on day 30 | 122.8 | 24.6 | 0.53 | 0.43 |

The lean node's old keys and ids were right, and its audit clean. A replay on day 29 was a duplicate. Imported replays of 170 pruned events changed no 30-day bucket.
A backup that began after the pruning gave another cluster the same 30-day totals, and flagged only the feature that the source flags.

Three lean nodes then took 70 days with a window of 400 days on payments, and of 7 on logins. They kept every payment, and only the last 14 to 15 days of logins. The audit was clean.

`BenchmarkRetention` packs and prunes the everyday mix, and weighs each size by its days.

| bytes an event in the log | 1 shard | 3 | 10 |
| --- | --- | --- | --- |
| full | 85.4 | 91.6 | 93.6 |
| lean | 59.0 | 65.7 | 68.3 |

With 13.6 bytes of id files, Tallowmere's copy is **23 TB. The aim was 20, and is missed.** Of the 31 bytes that remain, 15 are the UUID and 12 the card, and both decide what a replay counts as.
The aim had assumed a stub without a key, and no id files in the second month. Imports need those to find the stub. A shorter id memory reaches 16 to 17 TB, by giving up that promise.

Its filters fell to a tenth, which is 8 GB a node for Tallowmere, where arithmetic had said 5. We didn't trace the difference. A tier spans 2.3 days, which is longer than the id memory.

## Wrong guesses

- **That shortening frees disk at once.** The regrouping logs a row for each event in the windows. Just after it, that node's log had gone from 233 MB to 405, before packing.
- **That one test showed a backup to carry the pruning that its cluster had imported.** Its planted flaw went uncaught twice, since a first backup and a first restore each get those gaps another way. Only a standby that follows depends on it.

## Left

- Imports and restores aren't pruned as they are loaded, and a backup keeps what it has read for the full time. So a new standby needs a full log's room at first.
- The cost of the further pruning in p99 is unmeasured.
