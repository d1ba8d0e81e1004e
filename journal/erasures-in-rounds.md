# Erasures in rounds

## The problem

[One erasure a second](bugs/0.6-limits-4-an-erasure-a-second-collapses-a-cluster.md), of cards that had no events, got most of a moderate load refused. The rule that we wanted: an erasure costs in proportion to the events that it changes.

All runs here are three nodes of one core and 512 MiB, with the reference features and ten erasures a second for 30 s. The machine was shared, with a load average of 60 to 140 on 32 cores. So only the shares count.

A profile of one node, at 20,000 events a second, of which 15% were answered `ok`:

| share of the core | work | grew with |
| --- | --- | --- |
| 35% | Reads of a distinct count looked for three members for each tombstone that hadn't been searched for | requests × tombstones |
| 10% | The correction of the tail sought the older copies of every recent row, and held the stream meanwhile | the tail × log entries of tombstones |
| 4% | Searches read all of the log that wasn't packed | that part × searches |

## What was built, step by step

| build | events a second | `ok` | of 300 erasures |
| --- | --- | --- | --- |
| before | 20,000 | 15% | 131 calls returned, after up to 28 s |
| one search before every erasure, and older copies only on the keys that it found | 15,000 | 98.2% | 39 came into effect |
| with an index of the latest entries, and shared polls | 15,000 | 100% | all, after 1.7 s at the median |

The two changes in each row weren't timed apart.

Then the two builds ran in turn at 12,000 events a second, and each erased card had an event just before:

| build | `ok` while erasures came | calls that returned | in effect after, median and most |
| --- | --- | --- | --- |
| before | 28.6% | 83 of 300 | 5.7 and 17.2 s, of those |
| after | 100% | 300 | 1.6 and 3.0 s |

Other runs of the new build were worse. At 15,000 the slowest erasure took 5.4 and 5.5 s, and in one of those the generator was starved and sent only 88% of its events. At 6,000, one run had 0.6% `overloaded`, all within four seconds, and that wasn't traced.

**One search.** There were two: one after the tombstones were logged, if more than 16 were pending, and one before, for more than 16 at once. Ten a second fell between them. Now a replica searches as soon as the map has a tombstone, and at most once a second.
Each round adds to the last, and the loop watches new rows in between, so what has been found can be handed to the counters at any moment. The leader picks what its own last round covered, and logs that once its peers have come as far.

| option | outcome |
| --- | --- |
| Keep both searches, and lower the threshold to 0 | Not built. Replicas begin at different moments, so each has another count. One that had ended couldn't begin again until its whole count was logged, so they leapfrogged, with three log entries to a round |
| The leader tells its peers what to search for | Not built. It needs a new message, and a second way beside 0.6 |
| The control shard gathers erasures into one map a second | Not built. It would also spare the maps, which take about 3% of a core at ten a second |
| **Each replica's rounds add up, and it reports how far it has come** | Chosen. The message is the one that 0.6 has |

**The wrong guess** was that a search is cheap since the log has an index. That index comes with packing, which follows the recompute, so the last half minute or more was read whole: about 0.4 s each time, by the search, by the amendment, and by each command's search for missed events.
A slow search made the leader wait twenty times as long for its peers, and the commands that waited each polled every node five times a second, which slowed the searches further. That is the second row.
Now the first search to read an entry notes its identifiers' fingerprints in RAM, four bytes each, and they go when the entry is packed. A cluster without erasures keeps none, unless it recounts an extreme.

**Rounds broke the purge of the write-ahead log.** That waited until the replicas had all of the map's tombstones, which they now never do while more keep coming. A run ended with 400 erasures in effect and none off the disks.
It now keeps to the map that it began to wait for, and `sim.ErasuresLeaveTheDisksWhileMoreKeepComing` shows that.

## Longer runs

These had 12,000 events and ten erasures a second, for 54 s or more. The searches grew dearer as the log grew, for two reasons. A sweep drops the segment that is under way, and with it the index of entries that the one in RAM had let go. And amendments fell 30 to 40 s behind, so packing did too, and the index outgrew its memory.

| build | `ok` | in effect after, median and most |
| --- | --- | --- |
| the index has 1/32 of the memory, and only grows at its end | 100%; 100% | 2.3 and 12.3 s; 2.4 and 8.3 s |
| it fills gaps too | 99.97% | 2.6 and 6.5 s |
| with 1/4 of the memory, as a trial | 100% | 2.3 and 3.7 s |
| **with 1/8** | 99.0%; 99.9% | 6.0 and 13.3 s; 12.8 and 27.6 s |

The times are of the calls that returned before the run ended. That was all of them in the trial, and 55 to 85% in the others.
In the last two runs other work took the cores, and the generator too was late by half a second or more. So they don't show what 1/8 does on cores of its own, but they do show that erasures take long on starved ones: a leader waits for its slowest peer's search.
**So "each in effect within 5 s" was met only in some runs.** None of these erasures had left the disks when its run ended. The simulator's do, and we didn't trace why these were slower.

## After the checks and the stream had their turns

These are single runs on the same three nodes, with a load average of 60 to 200. Each had ten erasures a second for 40 s, most of them of a card with one event.

| events a second | `ok` | in effect after, median and most | an audit, begun after 6 s of them |
| --- | --- | --- | --- |
| 4,000 | 100% | 2.2 and 3.1 s | passed in 7 s |
| 12,000 | 100%; 100% | 2.9 and 5.2 s, of the 389 that had returned; 2.7 and 5.2 s | hadn't ended after 40 s; none |
| 30,000 | 99.78% | 5.1 and 10.6 s | hadn't ended after 47 s |

We didn't time an audit under those loads without erasures.

**The runs at 40,000 events a second, with one erasure a second, settle nothing.** In the last 15 s of the find's script, 67% were `ok` before these changes, and 48% and 54% after them. With amendments that [spare runs](bugs/0.6-floods-1-erasure-outlasts-an-overload.md) only after a recompute, it was 64%. Each was 100% for the first 15 to 25 s of erasures.
But one control without any erasure then fell to 10%, so that load was past what these crowded cores could carry. The script needs a quiet machine.

## Amendments that follow each other

We feared that the last changes had made the find's script worse, so the builds before and after them ran side by side, three times, and swapped cores. In its last 15 s, 35%, 77% and 58% were `ok` before, and 36%, 88% and 63% after. So there was no regression.

**Wrong guess:** that 40,000 events a second is half of capacity. Without any erasure it took 90% to 100% of each core after half a minute, and one run of 100 s refused 0.5%. Erasures add about a fifth, so that load can't fit on this host.

At 22,000, with ten erasures a second, a real fault showed. The amendments ended after about 3, 7 and 17 s, and the next hadn't after 77 s. Runs piled up to 33, since only exact ones are merged.
An amendment counted the rows up to its erasures, and then chased the stream. What it counted on that chase was provisional, since more erasures had come, so the next amendment counted it again.
If counting is s times as fast as the load, each amendment leaves 1 ÷ (s − 1) times the backlog that it found. That grows without end unless s is over 2, which a background job on a busy core doesn't reach.

Now such an amendment counts up to its own erasures, and [spares](bugs/0.6-floods-1-erasure-outlasts-an-overload.md) the runs after those. The test for sparing is unchanged: no provisional row at all, counted or spared, may concern the erasures.
So it does what an amendment that spares and a recompute would do in turn. Each row is counted once, and s need only be a little over 1.

These are single runs at 22,000 events and ten erasures a second, with a load average of 90 to 150. No value was wrong.

| build | erasures for | `ok` | in effect after, median and most | counting's share of one node's CPU, at the end |
| --- | --- | --- | --- | --- |
| before | 90 s | 94% | 9.9 and 37 s | 14% |
| after | 90 s | 97% | 13.5 and 34 s | 2.5% |
| before, beside the next | 90 s | 90% | 11.0 and 30 s | not noted |
| after | 90 s | 77% | 9.4 and 41 s | 5% |
| after | 50 s | 100% | 3.8 and 7.8 s | not noted |

The times are of the three quarters that had returned in the longer runs. **So that fix alone showed no gain in `ok` answers,** and at 40,000 with one erasure a second, a run of 90 s still fell to 30% `ok`.
The node that took the commands did worst. Amendments still took up to 50 s, with 5% of a core, beside searches (9%), laps and sweeps (3% each) and the maps (3%).

An amendment that meets an erased identifier in a provisional row still chases the stream. To spare runs then, it would have to show that its count had let no other copy take that row's place. We didn't try that.

## One search for each command

We had profiled the wrong node. The first replica of each shard takes every command's search for missed events, and in the worst run above those took 38% of its core.
We think that packing had fallen so far behind the amendments that the index in RAM was full. Each command then reads the rest of the log for itself, which slows the amendments further.

Now the commands on one node search in rounds. A round seeks all their identifiers from the earliest of their times, and begins only after each has joined. If it finds nothing, so would each of them. Otherwise each searches again alone.

The build with both fixes ran beside the one with neither, on cores that they swapped. Each run had 22,000 events a second for 105 s, and 900 erasures in 90 s of those. The load average was about 100.

| build | `ok` | calls that returned | after, median | after, most |
| --- | --- | --- | --- | --- |
| before | 98.3%; 97.7%; 98.2%; 94.7% | 780; 537; 710; 721 | 4.9; 9.2; 5.9; 5.7 s | 19; 45; 27; 60 s |
| after | 98.2%; 100%; 100%; 99.5% | 900; 832; 764; 829 | 4.0; 7.0; 7.4; 5.7 s | 10; 25; 21; 18 s |

Some of the former build's calls returned an error. **So 99.9% was met in two runs of four, and "each in effect within 5 s" in none.**

The find's script then passed three times with each build, since the host was faster by then. Its last 15 s were 96%, 93% and 99% `ok` before, and 97%, 97% and 100% after.

Commands that are sent to different nodes don't share a round. Nor does it help if most rounds find an event, as when the identifiers are still in use.

## Long lists beside a regrouping

The simulator's gentle runs with regroupings erase no long lists, since those flagged other keys. With the lists back in, the former build failed one of the seeds 20 to 59 of `revisionsregroup`, and this one none. But it failed seed 14, the only one of about 400 runs of the kinds with erasures. So the lists stayed out, [until that was fixed](bugs/0.6-K37-a-long-list-flags-other-keys.md).
We didn't read that run's story. A change of definitions just before the tombstones' entry would do it, since that ends every replica's search.

## What it costs

- An erasure waits for a search. Up to four wait no more than 2 s, and reads then look for their members as before. A fifth waits for the search, which at full size is about a minute by arithmetic. That threshold was 16.
- The index in RAM can take an eighth of the counters' memory, which no budget counted at first. Resident records now give way to it.
- A search gives way to requests as the stream does, and no longer as a long job does.

## What is still not in proportion

- Each round hashes the tail's identifiers twice, which took 3% of the core.
- While erasures keep coming, amendments follow each other, and each replica counts every row again where it would have taken a peer's voucher. That took 4%.
- A sweep writes all the runs again, whatever was erased.
- Audits and comparisons waited for a moment with no unamended erasure, which a steady stream never gave them. [That is fixed](bugs/0.6-steady-erasures-stop-every-check.md).
