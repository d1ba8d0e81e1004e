# Resharding

**Problem.** The number of shards was fixed when a cluster was made, and three nodes got one. Six nodes that joined them held nothing. Making 20 shards at the start cost three nodes several times the rows.

**Decision.** A range of keys moves as a backfill. Counting is a union by id, so a row that arrives twice is harmless, and Raft, cover and the witness needn't know. The table of ranges is part of the definitions,
whose version frames, fences and offers carried already. Each of the [five steps](../docs/cluster.md#while-keys-move) is one such version, and ends as a backfill does.

| option | outcome |
| --- | --- |
| Split a shard in place, then move the seats | Not built. It first doubles the rows of nodes that are full already, and can't shrink |
| Copy a giver's runs | Not built. They are sorted by a hash of the route and the family, so a range is spread over every block, and the taker's log would no longer explain its counts |
| Three steps: write both, read the taker, write only the taker | A sketch of it gave no wrong count, but it breaks the limit on simultaneous attempts. See below |
| Write both from the start | Not built. For hours, callers would need a majority of a shard that is under bulk load |
| **Five steps, the first without double writes** | Chosen |

## What the three steps missed

**Two attempts can read on different sides.** One reads the giver before the other's frame arrives there, and the other reads the taker likewise. Both see a count of 1, even if both are strict. Each count is right by itself, so no check of single answers sees it.

| option | outcome |
| --- | --- |
| The taker refuses the old version as soon as it logs the new | Not built. Callers get the new one only when every shard has it, so an unrelated shard's outage would stop the moving keys |
| Only the new version waits for both shards before it reads | Wrong: the old caller still reads the giver too early |
| One more step, so that both neighbouring versions wait | Chosen at first, and removed in "Read a moving key on both sides". Nearly every event has a moving key, so the giver's load doubled for four seconds. [Under load](#growing-under-load) that refused calls |
| The same, with a second round that only reads | Wrong, as the planted flaw `second-round-anywhere` already showed. We had written it before we saw that |
| **One more step, whose writes read both sides in one round, and keep the greater counts** | Chosen. Any two attempts that overlap then share a side |

Our first version took an average from whichever side answered last, so it could disagree with the sum beside it. The simulator's `rulesreshard` caught that on five seeds of five. Statistics now come from the side with the greater sum.

**Rows that are on their way.** Each of these left an event on only some of its keys, and has a planted flaw:

| the row | rule |
| --- | --- |
| is owed to the giver by a third shard, whose cursor for the taker has passed it | Cursors go back to the least when double writes begin |
| is held by one replica, and logged after its key has gone | A home row from before that version is delivered like an unconfirmed one |
| is on a retiring shard alone, which has delivered it to some | A step ends only once what was owed before it is delivered, and nothing later is begun |

An offer that was divided before double writes began is dropped, and its origin divides it again. Having the giver pass it on was the other way, but an import would then be acknowledged before its taker had it.

**Accepted risks.** Until the last step the giver has everything, so the copying starts again. After that, a shard whose log doesn't show that it took its keys asks for every feature to be backfilled.
We first asked that only after an accepted risk. The staged test then put back older copies of all three disks, which resume with no operator, and read `ok` 0. A shard never skips a step, so it can tell by itself, and now does.

## What we left out

**A giver doesn't prune.** Its old rows and records expire as a quiet key's do. Pruning would free the disk sooner, but a range that came back would then meet ids without records, in all three paths and the audit.
Without it the counters know nothing of ranges, and only the export of buckets has to filter.

That has one trap. A range that returns is on its shard twice, and would be passed on twice, so rows would double with each round trip. A shard therefore notes the entry at which each range last arrived, and offers nothing older.
After three returns one event has four rows, not eight.

The design asked that a returning range's former rows neither count nor hide a copy. That rule is needed only with pruning. Here they are true copies, and count once.
`sim.AKeyThatComesBackHasAllThatHappenedMeanwhile` has a key return after another event, an earlier copy, an erasure, a backfill and expiry, and all passed as the code stood.
Pruning stays unbuilt. A record's key doesn't show its range, so it would take a rewrite of the log and a recount on every giver, to free a disk at most one retention sooner.

**Expiry bounds it already, and pruning would free little.** What a giver has given away gets no more rows, so its disk never passes what it would have been without the move.
Most of that disk is whole events, which stay at their home whoever has their keys. By [the sizes of an event](pruning.md#what-an-event-takes) and of a key, this is what pruning could free, by arithmetic:

| move | guests, of the giver's disk | records | the share of its keys that go | freed |
| --- | --- | --- | --- | --- |
| 1 to 2 shards | none | 3% | a half | 1.5% |
| 3 to 4 | 8% | 3% | a quarter | 3% |
| 10 to 20 | 12% | 3% | a half | 8% |

To relieve a full disk at once, homes would have to move.

**Ids are never used again.** A node that was down could bring back the folder and write-ahead records of an earlier shard of that number. There are 65,535, and the witness's slots are shared modulo 4,095.

## The table

Exact shares would cut a piece off every shard for each new one: 4,950 ranges at 100 shards, with all 99 reading their logs for the last. Shares within a sixteenth make that 1,302 ranges.
Giving the smallest pieces away whole keeps the table from growing with age: 2,000 random changes among 8 to 12 shards never passed 185 ranges.

A cluster that has never changed has no table, and multiplies as before. A test holds its first table to the same boundaries.

## When

Growth waits until the members have stayed the same for 30 s. Otherwise 297 nodes that join one by one would cause a resharding each time the last had ended, and a node that joins to replace another could add a shard.
Shrinking starts at once, and the seats of a retiring shard stay where they are, since copying them first would be for nothing. In the planner's model, 3 to 300 nodes is one resharding, and back is two, with no seat moved.

## While a shard is down

Nearly every frame has some event of any one shard. A confirmation was one bit, so leaders offered all such frames to all shards. It now names the shards that lack events.

| option | outcome |
| --- | --- |
| Log those shards with the frame | Not built. It changes the entries, the write-ahead records and the segments, to save a new leader a second's worth of offers |
| **The leader remembers them, by stretches of its log** | Chosen |

Our test passed on its one seed, and failed on 7 of 16. The dead shard's first round was shared with the live ones, which then got its frames too. A shard that lacks events now has rounds of its own.

We killed one shard of ten for 15 s at a time, at 3,000 events/s on a crowded machine. The other 27 nodes' CPU, against the 15 s before:

| caller | rise |
| --- | --- |
| a quiet Go client | 28%, 52% and 46% |
| HTTP, through one node | 8% and 20% |
| the Go client, once it stayed with a gateway whose flagged answers no other bettered | 1% and 22% |

We had expected deliveries, and they weren't in the difference of the profiles. It was frames: 40% of the answers are flagged, and their hedges went through further gateways, in frames of their own.

On 14 cores of their own, with 10 s each way and one run each, the rise was 16% for a quiet client at 1,000 events/s, and none for a busy one at 30,000.

## The first searches

Of 1,160 seeds of the four kinds, three failed, and each time the check was wrong. In two, so many nodes were draining that no shard could be added. In the third, an accepted risk lost every disk that had a retired shard's events. About 1,000 later seeds passed.

On real processes, a cluster with 60,000 cards went from 3 nodes to 6, 9, 30 and back to 3, at 400 requests a second, and a node was killed in each of 20 steps. All 45,147 answers were `ok`, and none of the 16,514 checked was wrong.
The export had every old id, the audit was clean, and the busiest of the ten shards had 4.8% more touches than the mean.

## On aged state

A small aged cluster, with 170,000 events over 70 days, went from 3 nodes to 6, 9, 30 and back to 3, twice. It took 500 requests a second with a timeout of 5 s, and beside them a checker read old keys and sent old ids again.
All 210,539 and 426,356 answers were `ok`, none was wrong, and 22,529 old ids were still duplicates. The audits that we read, at 30 nodes and at the end, were clean. The machine was crowded, and the way back took 4 and 11 minutes.

The last export lacked 15,000 old ids, which looked like a loss. They were exactly the events over 62 days old, and the same cluster drops its oldest without any move.

The busiest of the ten shards had 5%, 18%, 19% and 21% more touches than the mean, in four runs that far, and it wasn't always the same one. The aged traffic has so few keys that one hot key probably does that.
[With the everyday mix](scaling.md#a-million-events-a-second), six shards were within 3%.
That traffic has 14 merchants, and the first is in a fifth of all events. We repeated the tour on 243,000 aged events, with 300 requests a second of the everyday mix beside the checker.
The busiest shard was 2.6% over the mean. All 88,310 answers were `ok` and right, 5,206 old ids were duplicates, both audits were clean, and the export lacked only events older than any that it had.
The way back took 174 s, where a smaller history had taken 679.

## Speed

All of these ran on a crowded machine. About three events in four have a row that moves.

| move | pace | the step `sending` |
| --- | --- | --- |
| 1 to 2 shards, idle, 2 million events | a backfill's fixed one | 10.6 s, or about 140,000 rows a second |
| the same, 6 million | an import's, which has no limit on an idle node | 14.0, 11.7 and 13.9 s, or 320,000 to 380,000. Each taker spent 2.5 to 3.9 µs on a row |
| 9 to 1, over a million events, nodes of 380 MiB, at 3,000 events/s | the same | 136 s, and 75 s more for `copying`. The whole run's p99 was 148 ms |

**Shrinking is dear.** A taker has most of the events already, for their other keys. So nearly every row is an old copy, for which all three paths read the log. Each giver saw its own requests doing well, and together they swamped the taker.
With 60,000 events, at 250 a second, on three nodes of two cores, old and new side by side:

| the taker | p99 in ms, 3 to 2 shards | 2 to 1 | seconds for both |
| --- | --- | --- | --- |
| takes what it has memory for | 84; 42 | over 100; 56 | 24; 21 |
| rests as after an import's bytes (beside the first) | 64 | over 100 | 29 |
| **counts each byte 16 times, in offers a sixteenth the size** (beside the second) | 24 | 31 | 47 |

Growing gave 12 to 26 ms there. The last row still had 0.13% of one step's answers later than 100 ms, against 0.04% beside it, so this only eases it.

### The window

Two seeds of `reshardrisks`, 91000244 and 91000453, failed because a shard took 56 and 68 s to retire. Growth was slow for the same two reasons.
A giver kept 32 offers open, however small. And a taker saves its applied index with its next write, so when the giver stopped for lack of answers, the last offers were saved only after 250 ms of idleness.

The bound is now in bytes, and offered rows are saved at once. Both seeds pass, but any change makes a seed play out differently, so that proves little.
`sim.AShardWithLittleMemoryRetiresSoon` stages it: 37 s before, and 12 after. We didn't time the two changes apart.

On a quiet machine, with nodes of four cores, an idle shard gave 5.25 million rows of its 7 million events. Each time includes about 1.8 s in which no row moves.

| window | the step `sending`, three runs in turn | rows a second |
| --- | --- | --- |
| 32 offers, or 8 MiB | 13.7, 14.9 and 15.2 s | 350,000 |
| 16 MiB, saved at once | 9.2, 9.1 and 9.1 s | 577,000 |

The giver reads a row in about 0.6 µs on one thread, and so was idle for almost half of that. The rate matches the window over a round trip of three beats, so the window is now 32 MiB. That hasn't been timed there.
On a busy host, with takers of three cores, 3.2 million rows then took 8.9 s, in one run. A taker spent 4 µs on a row, over a quarter of it on the first touch of new memory.

A pass used to end after a fixed number of rows, so with 100 shards each offer had 40. It now has a full offer for each shard, and rests for longer.

### A million rows a second

We had guessed that the giver must read two passes at once. A trace of both leaders, every 50 ms, showed three other things.

- The giver offered 640,000 rows a second from packed segments, and over twice that from plain files. A pass was 512 KiB, and ended before the scan had much use for its three threads.
- The taker's request path managed 1.15 million, and then stopped for 1.3 s while its stream caught up.
- The end of the copy waited up to a second to be logged.

Six nodes of four cores and 4 GiB shared 14 cores and one disk. Each row adds to those above, and each figure is one run.

| change | `sending`, 3.75 million rows | rows a second, of 6 million | a taker's CPU in that step |
| --- | --- | --- | --- |
| before | 9.0 s | | |
| "Log the end of a replay at once" | 8.4 s | | |
| "Let an idle giver read its log in long passes" | 6.8 s | 858,000 | 22 s |
| "Take smaller steps beside an idle node's backfill", and others' changes | | 909,000 | 24 s |
| **a new shard [skims](skimming.md)**, without and with the row above | 6.0 s | **1,252,000; 1,247,000** | 15 s; 16 s |

The rate is from the first row that a majority of the taker applies to the last. The step takes about 3.5 s more, however long the history, so over the whole step those runs come to 740,000 and 710,000.
Of the CPU that seems saved, 2 to 4 s is the recompute's, which only came later. The giver is the limit again, at about 1.1 million from segments.

Skimming leaves a shard cold, and its first calls would load every key. So it starts only with a backlog, which a paced move seldom has, and ends at 90%. The step waits until the leader has warmed its keys.
A replica that skims used to leave requests to the others, and here all three would have. Now only one that was behind its peers does.

We took skimming out once, since it adds two thresholds and helps only a move that runs flat out. The longer runs then showed that nothing else reached the aim.
The simulator seldom has such a backlog, so we also ran 100 of its seeds with every new shard skimming. All passed.

### Growing under load

Three nodes of four cores became six, at 130,000 events/s, with 2 million events before. All six shared one disk. These are the medians of each second's p99 in ms, for three runs in turn. The later build had an hour of other changes too.

| step | before the changes below | after |
| --- | --- | --- |
| three nodes | 1.25; 1.70; 1.25 | 1.23; 1.24; 1.33 |
| `sending` | 1.48; 1.85; 1.65 | 1.90; 2.36; 2.02 |
| `copying` | 5.0; 5.6; 3.5 | 2.9; 2.5; 4.4 |
| `ready` | 31; 68; 36 | 2.6; 2.2; 2.5 |
| `switched` | 7.2; 54,000 calls refused; 10 | 2.9; 2.0; 3.1 |
| six nodes | 2.7; 5.0; 3.2 | 2.1; 2.3; 2.5 |
| the whole run's p99 | 11; 1.1% not ok; 13 | 2.4; 2.6; 2.9 |

- **Reading both sides** replaced the second round, in `ready` and `switched`.
- **The giver catches up before double writes begin.** It used to stop at its first drain, so all that came during a long copy was sent while calls waited for the taker. On separate machines that step took 50 s after a copy of 67, at 2.8 times the p99.
  The giver now goes on in rounds until one is short, or they stop getting shorter. The rest comes in small offers, at the pace of the taker's requests. That moved work into `sending`, whose p99 rose.

The aim of 1.5 times the former p99 is missed. Most of the rest isn't the move's: a call that waits for two shards is slower than one that waits for one.

### Writes that failed for a minute

In some shrinks 60% to 95% of writes failed for up to 75 s. We looked for the cause in the taker's memory. When we caught the same symptom, at 15,000 events/s on nine nodes, the nodes were nearly idle, and it went on after the move had ended.

It was the caller. Its next flush was due 100 µs after the last *began*. Writing to nine nodes takes longer than that, so a caller with one goroutine sent each call alone, fell a second behind, and stayed there.
Double writes had merely raised the number of nodes. "Let calls gather after a flush that outlasts the gap" made it rest after a slow flush. A busy client's lanes then got goroutines of their own, which replaced that.
We can't show that the earlier failures had the same cause.

### A move that never ended

On a crowded machine, ten shards of a tiny cluster were to take 48 minutes to become one. The pace compares requests with how they fared before it began, and that standard was renewed only in a pause.
So once they took over 10 ms for any other reason, the move stayed at its least rate for good. At that rate it can't be the cause, so the standard now rises to what requests take. Imports share the rule.

### A giver that couldn't gain

Twenty shards with 600 events took over 90 s to become one, at 250 requests a second. The stream's lag of 10 s was no sign: a quiet stream steps that seldom.

A retiring shard's bytes count 16 times, so the first rate is 128 KB/s for it, and the least 16. By arithmetic the load wrote about 100 KB/s, which the givers pursued before double writes began.
So the move barely gained on a busy machine, and lost once requests took 10 ms for any reason. We had blamed a change to the rule that ends the pursuit.

| option | outcome |
| --- | --- |
| End the pursuit as soon as it can't gain | Tried, and taken out. What the first round let pile up is still to be copied |
| Tie the least rate to the log's | Not built. At a real load no taker could keep up with old copies |
| **Copy nothing before double writes, unless a taker is new** | Chosen. Calls wait for an old taker anyway, and a second family in a frame costs far less than an old copy. The amount to copy is fixed |
| **Never pace a move below the first rate** | Chosen too. That is about 5% of a core |

On two crowded cores, side by side, the old build was still `sending` after 35 s, and the new had ended in 27. We didn't time the two changes apart.
Twenty shards cost a node 0.4 of a core at that load. With all three nodes on one core, calls still time out during the move.

### Why retiring stays slow

A taker spends about 40 µs on a row, and takes about 40,000 a second when idle. We had blamed the reads of the log. They are a tenth of the profile, since both logs are in about the same order.
Most is reading and scanning pages of the id tiers: twice on the request path, and again in the stream and the recompute.

| option | outcome |
| --- | --- |
| List each copy's families in the tiers | Not built. It saves the log's read, and not the page's. Keys that return have true copies anyway |
| Ask no tier from before the range arrived, as a backfill does | Not built. It helps one giver's keys on their first visit, but another giver's rows have the same ids |
| Send a moved row's look-up past the checker | Tried in "Send a moved row's look-up straight to a job" (6ef6d689), and taken out. Reads of pages fell from 216,000 a second to 158,000, but rows stayed at 56,000, on the same 3.2 cores |
| Let a fold keep the first listing of an id, and not ask again | Not built. It is at most an eighth of the profile |
| Feed moved rows only to the stream | Not built. It would take them out of the requests' way, but a returning key's resident record must then be found and dropped |

We concluded that retiring a full shard would take weeks. But all of those runs had young events. [Guests and their ids are pruned](pruning.md) after 2 to 14 days, and an old event is then on its home alone.
So unless the cluster has grown within its retention, most of a full shard's rows should be new to their takers.

**Such rows were slow for another reason.** A retiring shard's window was a sixteenth of a giver's, so that slow takers wouldn't be sent repeats. It now widens while passes are taken within half a second, and narrows otherwise.
With features on one key alone, no row is an old copy. Two idle shards became one, on nodes of four cores, in one run each:

| window | rows a second | a taker's cores |
| --- | --- | --- |
| 2 MiB | 140,000 | 0.5 |
| **following the taker** | **610,000**, and 770,000 once it has widened | 1.9 |

A later profile, with the sieve in place, had no part to cut: listing ids in the tiers took a fifth, their filters and the log's reads a tenth each, and the sieve 7%.
The leader now knows which rows have no older copy on their keys, but telling the three paths so is a change of format, and a later copy in RAM would take that row's search for its own.

Old copies are as slow as they were. Skipping their look-ups needs each shard to record when it last held each range, which is a change of format.
A full shard is unmeasured. Its rows also ask id tiers that are over 31 days old, whose filters are in RAM only if there is room to spare.
