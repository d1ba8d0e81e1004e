# The analyst's commands

A trial with 600 card tests hidden among 150,000 payments showed where an investigation stopped. The hash that `top` printed was hashed again by `explain`, which said 0 where the value was 200.
No command led from an event's id to its features, or from a distinct count to its members. No command printed the feature file, and an outdated file undid a later edit.
The options below were weighed on paper, and only the chosen ones were built.

## Which number is the features' version

| option | verdict |
| --- | --- |
| The definitions' own version | It also rises for fences, reshardings and automatic regroupings, so an edit would be refused although nobody had changed anything |
| A count of edits in the map | A node of 0.5 would drop it. Every path that changes features would have to raise it, standbys' and restores' too. A map that an accepted risk takes back would use a number twice |
| A checksum of the spelled file | Chosen. It stores nothing, and no path can forget it |

The cost is that the number doesn't count up, and that a change which was undone goes unnoticed. The second is harmless, since the edit then starts from the present file after all.

A node of 0.5 ignores an unknown query, so the condition is in the path, which it answers with 404. A seat of 0.5 would lose the condition too, so it is refused until `upgrade finish`.
A seat applies a change again to see that it is committed. So the change checks the version only while the file still differs from the cluster's. The command checks it in any case.

## Erasing by hash

A value's erasure can make more tombstones than one: for the spellings of earlier releases, and with `--every-field` for what each other field makes of the value. A hash gives none of those.
Erasing less with a warning would leave data that someone believes gone, so a hash is refused in both cases. Otherwise the tombstones are the same, which a test compares.
One case can't be seen in advance: a backup of 0.1 or 0.2 that is restored later, with an unusual email. The manual says so.

## Finding an event's fields

A key's shard keeps slim rows, and only an event's home shard has all its fields. The log has an index by identifier, and none by id.

| option | verdict |
| --- | --- |
| An export by id prefix | It needs no new route, but reads every shard's whole log |
| The search that finds ids' texts | It guesses stretches of the log from a time, which `--event` doesn't have, and stops at the first copy |
| Ask every shard for whole rows, through an identifier's index | Chosen. One query serves `--event` and `--fields`, and the log's reader has already dropped what was erased |

`--event` then works out each feature as `--at` does, so it has the same doubts about what was served.
On three local nodes with four shards and 24,000 events, one run of `--fields` took 0.15 s, and one of `--event` with twelve features 0.32 s. Neither was timed on a large log.

## Exporting a stretch of time

The command filters the rows, and the nodes send their whole logs. Late, imported and moved events can lie anywhere after their time, so a node could skip only the start of its log.
That, and filtering on the node, would save time on a large cluster, and are left to do.

## Ranking keys by a feature

`top` sampled the last five seconds of the log, so the attack of half an hour before showed nothing. The runs have every key's buckets, but only under a hash of the key, and they lack the last ten seconds or so.

| to count the newest events | verdict |
| --- | --- |
| Ask for a recompute, and read the exact runs | It is the least code. But it writes a run out of turn, and under load it waits for all that the recompute owes |
| Rank by the runs, and then read the best keys' present values | It misses an attack that began in the last seconds |
| Read the resident records | That takes the workers' time, and a replica that leaves keys to its peers lacks a third of them |
| Fold the rows that no run has, as the stream does, and add that to the scan | Chosen. It only reads, and judges copies by the same code |

The fold and the scan use rules in which every other group is gone, so they sort and merge nothing for those.

| to name a key | verdict |
| --- | --- |
| Read the whole log, as an export of buckets does | It is always right, and takes as long as an export. It is the last resort |
| Read the log around the record's newest time | It is quick for live events, and finds no late or imported one. It comes second |
| Undo the hash | A record's key is a reversible mix of the identifier's hash, so a key of one identifier needs no read at all. It comes first |

An erasure adds its time to the mix, so the inverse is wrong for an identifier that has come back. Once a cluster has any tombstone, the log's index must therefore bear the inverse out.

After a resharding, a giver keeps the records of keys that have left, with values that are out of date. Only a key's name tells its shard. So a replica keeps 2,048 candidates or more,
names them from the top until it has enough of its own, and scans again if they run out. All shards go by the asker's ranges, so a key that is moving is listed once.

A node of 0.5 has neither route, and a cluster that may have such nodes refuses the command.

The first version of those rules kept the other groups in their mask of revised features, and crashed on a revision. The test on a cluster had none.
The counters' random worlds found it at the second seed, once they compared a search with each key's own value.

### What it takes

One node on six cores had [the deep state](deep-state.md) with 48 million keys, of which 14 million were cards. Its runs were in RAM, and it had no tombstone. The machine was busy with other work. Each row has three runs of the command.

| feature | the node | seconds |
| --- | --- | --- |
| `card_auths_30d` | idle | 6.6, 4.2, 4.9 |
| `card_auths_1h` | idle | 3.3, 4.0, 2.7 |
| `card_auths_30d` | taking 50,000 events a second | 6.5, 6.3, 7.7 |

Under that load, runs of 9 s alternated without and with the command. The client's p99 was 1.1, 1.8 and 1.4 ms without, and 1.3, 2.1 and 3.8 ms with it. The median stayed at 0.4 to 0.5 ms, and every answer was `ok`.

A profile gave about 65 ns to pass any record, and 150 ns more to read a card's. A record with no event in the window isn't read.
By extrapolation, 50 million keys that are all of the feature's group, all in its window and on one shard would take 10 to 11 s on an idle node, which just misses the goal of 10 s.
Shards are searched side by side. Runs that must come from a disk weren't timed: these had 2.6 GB.
Several threads for each shard would be quicker. They weren't built, since they would take the cores that the stream needs under load.

Naming was timed on 2 million imported events, with two cores. A feature by device and merchant, whose best keys were at the log's end, took 0.6 to 0.7 s. So such a key of an import of 50 million events could take about 15 s.
With one tombstone, a feature by card took 1.1 to 1.5 s there.
