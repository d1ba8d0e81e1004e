# Where the time goes at full size

## The question

One machine holds a fifth of the customer's cards, and its three nodes share one disk. So it can't answer this, which was written before the machines were borrowed:

**With 300 million cards and a disk for each node, what do calls take at the peak, through a large merge, a lap, and a node's death and return? Where does the machines' time go, and which are last?**

By arithmetic a copy of the data takes about 90 GB, and a lap needs room beside it. A machine has about 24 GB, so that is six shards, or 18 nodes.

## The answer

**All 111 million calls of eleven minutes at the peak were `ok`, and no checked answer was wrong.** The typical call took 7.9 ms and the p99 was about 19, where the floor at that rate had 5.9 and 16.
Most of that is the network between these machines, so the run can't say whether a real one would keep 2 ms. With a disk for each node, neither large merges nor the lap showed in the latency. A dead node did.

**The hard case was in the preload.** One shard [fell behind with its log, and stayed behind](#a-backlog-that-lasts) for five minutes.

## Method

Every figure is from one run of `e1967397`, in a release build. It all took 86 core-hours.

- **Machines.** Eighteen nodes in three zones and four generators, each a virtual machine with eight cores and 32 GiB. They were at least 2 ms apart, through tunnels that use their own cores. Hosts withheld 0.2 of a core on average, and up to 4 for seconds.
- **State.** Each of 300 million cards had one auth. [The deep state](deep-state.md) can only be written for one shard, so records were smaller than the customer's. Nodes had TLS and `--memory 12GiB`.
- **Load.** A minute at 500,000 events/s brought the next lap nearer. Then four busy Go clients sent 165,000 a second and attacks, for 660 s. A shard's leader was killed at second 129, and started again at 189.
- **Checks.** Every answer had to count its own event. The generator can't track every key at this rate, so 40 million answers were held to both bounds. Two audits of 48 keys found no difference, and nor did the replicas' own comparisons of digests. An audit of 120 keys was stopped after 90 s, beside a lap. A whole audit wasn't tried.
- **Samples.** Each machine's `/proc`, metrics and files were read every second. One replica of each shard was profiled for 15 s in some phases. We told leaders by their larger heaps, and didn't ask the nodes.

## A call

Times are in ms. A range is over the four generators. A phase's figures are those of its median second.

| | typical | p99 | worst second's p99 | not `ok` |
| --- | --- | --- | --- | --- |
| **the limit:** the floor at 2,000 a second | 2.7 | 4.9 | | |
| the floor at the peak's rate | 5.9 | 16 | | |
| **the whole run** | **7.5 to 8.3** | **16.6 to 20.9** | 110 | none |
| calm, seconds 20 to 125 | 8.4 | 15.6 | 70 | none |
| a node is dead | 7.8 | 15.0 | 110 | none |
| it catches up | 7.5 | 13.7 | 52 | none |
| a large merge | 7.6 | 14.0 | 47 | none |
| the lap | 7.7 | 14.0 | 46 | none |
| a replica's own time to answer, on the median node | 1.1 | 6.1 | | |
| a sync of its write-ahead log | 0.30 | 1.5 | | |
| 1,000 quiet callers with TLS, for 60 s at the peak | 23 to 28 | 83 to 175 | 557 | 189 of 10 million |
| the minute at 500,000 a second | 13 to 24 | 80 to 184 | refusals | 0.3% |

**How the floor was counted.** A call sent 128 bytes to the three nodes of each of five random keys' shards, and ended once two of each three had synced them. The nodes were those of `bench/machines`, on the same 18 machines.
At the peak's rate each generator flushed once a millisecond. The figures are medians of eight, half before the run and half after it. The p99s ranged from 3.9 to 82, and from 12 to 51.

So a typical call takes 2.9 times the limit, and 1.3 times the floor at its own rate. A replica has it for a seventh of that time. The rest is the tunnels, the client's gathering and the wait for the slowest of about three shards, which we didn't separate.

With 1,000 callers, eight nodes were gateways. Each carried 80,000 to 99,000 packets a second, which is [near what a tunnel takes](scaling.md#release-06-with-quiet-callers). The other ten carried 20,000.

## The phases

Each cell is the seconds from the phase's start until so many machines had finished.

| phase | half | 90% | last | the limit | why the last were last |
| --- | --- | --- | --- | --- | --- |
| preload: the 12 senders | 381 | 404 | 404 | 154 | All waited for one shard. The first 80 s were on course for 243 |
| preload: the nodes' recompute | 408 | over 443 | over 443 | | That shard's three nodes, which hadn't finished when the next load began |
| a large merge of 0.6 GB, on the 17 nodes that hadn't restarted | 20 | 27 | 38 | 5 | They began later. Each took 13 to 21 s |
| a lap of 3.2 GB | 148 | 185 | 191 | 27 | More work: four shards' laps also made a digest |
| the return of one node, until it was ready | | | 37 | 4 | It waited for the log for 29 s, and then loaded keys for 8 |

The preload's limit is the CPU time that a node of the five sound shards spent on work and sending, spread over eight cores.
The others are the bytes to write, at 120 MB/s. That is the most that a node was seen to write for some seconds, less what the load needs. So the disks' true limits may be lower.

**A digest doubles a lap.** Two shards had just begun a comparison by a scan, so their laps made none, and took 59 to 94 s. The other four took 107 to 184 s, and the digest was 62% of their laps' CPU time.
A lap is one thread, which was busy for most of that time. All 18 began within 15 s of each other, since all shards grow alike.

**The returning node was mostly idle.** It used about two cores and applied 800 entries a second, while 235 new ones came. That is about 29 MB/s.
By reading, `raft.Pacer` sends one message at a time, and lets it grow past 256 KiB only while it arrives within 2 ms. No message here could, so that is our guess at the cause.

## A node's time

These are cores of eight, as the mean of all nodes. Each phase is counted up to about its 90%.

| | preload | calm | large merge | lap |
| --- | --- | --- | --- | --- |
| computing: the process, less its polling | 2.15 (27%) | 1.30 (16%) | 1.63 (20%) | 1.89 (24%) |
| of that, in calls to sockets and TLS, by the profile | 0.24 | 0.19 | | 0.19 |
| of that, in calls to the disk, by the profile | 0.27 | 0.13 | | 0.23 |
| sending: all outside the process, which is mostly the tunnel | 1.14 (14%) | 1.37 (17%) | 1.40 (18%) | 1.43 (18%) |
| waiting for the disk | 0.16 (2%) | 0.14 (2%) | 0.19 (2%) | 0.20 (3%) |
| waiting for frames and syncs, by polling | 0.57 (7%) | 0.77 (10%) | 0.78 (10%) | 0.80 (10%) |
| withheld by the host | 0.30 (4%) | 0.31 (4%) | 0.19 (2%) | 0.19 (2%) |
| idle | 3.64 (46%) | 4.05 (51%) | 3.75 (47%) | 3.46 (43%) |
| the share of time with a sync in flight | 59% | 69% | 72% | 73% |
| MB written a second | 74 | 42 | 65 | 71 |

The disk set this cluster's size, so at the peak its nodes mostly wait for calls.

## Bytes

An event became 3.1 rows, on different shards. A node took 87,000 rows a second. These are the bytes that one copy of an event cost, so a node wrote a sixth of them for each of the cluster's events.

| | the whole run | calm | during the lap |
| --- | --- | --- | --- |
| the write-ahead log, and all else that no metric counts | 604 | 601 | 598 |
| the shard's log | 300 | 297 | 297 |
| the stream's runs and ids | 178 | 178 | 176 |
| packing, merges and laps | 819 | 429 | 1,443 |
| **all, by the devices' count** | **1,901** | **1,505** | **2,514** |
| the same, for a row | 613 | 484 | 808 |
| the same, for a node and an event of the cluster | 317 | 251 | 419 |

The write-ahead log takes twice the shard's log. It synced 2,400 times a second, so each write had about 36 rows, or 3.5 KB, before it was padded to whole blocks.

## Why the slowest calls were slowest

In nine seconds, at least three generators had a p99 over 25 ms. Eight of those were in the minute when a node was dead, and the ninth while it caught up. Its shard then needs both survivors.

- **Seconds 175 to 179, at 46 to 86 ms.** One survivor's syncs took 50 to 87 ms at p99, during its large merge. Its writes fell by half meanwhile, so its virtual disk had a slow spell.
- **Seconds 151 and 153, at 105 and 50 ms.** The other survivor had just collected garbage, and was giving 2 GB back to the system. Syncs were normal, and the host withheld nothing. That is only a coincidence in time, since nothing traced the calls.
- The other two weren't traced. The kill itself gave a second of 26 ms at most.

In about 80 more seconds, one or two generators alone had over 25 ms. We take those for their own machines or tunnels.

## A backlog that lasts

The preload ran at 1,230,000 events/s, or 370,000 rows a second on each shard. At second 70 a host began to withhold three or four cores from one shard's leader, which soon lost its majority.

| second | that shard's `pending_rows` | entries applied a second | what callers saw |
| --- | --- | --- | --- |
| 66 to 74 | under 0.25 million | about 600 | nothing |
| 77 to 90 | grew to 5 million | 10 to 160 | nothing yet |
| 95 to 205 | 5 to 9 million | 140 to 480 | Replies took up to 6 s, and writes were shed |

The whole cluster's rate then swung between 84,000 and 1,030,000 a second until the end, and 83 million calls were sent again. Each of the shard's replicas stepped aside several times. Nothing was lost, and the shard recovered once the load had ended.

**The starved machine only set it off.** The other two lost no time to their hosts, and had about three idle cores. The third had its cores back for a while from second 165, and that didn't help.
So a shard with a large backlog seems to log rows more slowly than one without. Its nodes also collected garbage 45 to 75 times, against 6 or 7 elsewhere, and loaded keys from the disk, which the others never did.

**We didn't find the cause, and have no profile of it.** Two tries to bring it back at 600,000 events/s failed, and no answer was wrong in either:

| try | backlog | not `ok` |
| --- | --- | --- |
| Two leaders were stopped for nine tenths of the time or more, for about 17 s | under 0.1 million on their peers | 1.1% |
| Three nodes of different shards, which had led them at first, sent 80, 150 and 250 ms late for 22 s | up to 0.3 million on their peers | 11% |

At the peak a shard of this cluster has under a quarter of that load. But the one shard of three nodes has more during a burst, so this deserves a test that builds such a backlog on purpose.

## What stands in the way

- **2 ms can't be shown on these machines.** Their floor has a p99 of 4.9 ms at a light load.
- **A shard without a spare feels every stall** of either survivor: its disk, and probably its collector.
- **A return and a lap each use a small part of a machine.** The first waits for a paced log, and the second for one thread.
- **One slow replica can cost a busy shard its answers,** though the other two are sound. The backlog and the second try both show it, and neither was traced.

## After the changes

This question was written before the machines were borrowed again: **what do the logs that are written once, the runs held in RAM, the later and spread laps, the collections in turns and the faster return change at full size?**

**A node writes 37% less, and returns in 27 s in place of 37. No checked answer was wrong, and the backlog didn't come again. But calls were slower, and the survivors of a dead node still halted.**

This is one run of `2826ac11`, with the same sizes and checks. It took 73 core-hours. An audit of 48 keys and the digests found no difference. Two things differed:

- **These machines were much worse.** Hosts withheld 1.2 cores of a node on average, in place of 0.2, and 2 to 3.2 from four nodes. The floor doubled. So the run can't say what the changes do to latency or CPU time.
- **The burst lasted 85 s,** since laps now come later. The lap then began at second 354.

Each cell has the old figure, and then the new one.

| a call, in ms | typical | p99 | worst second's p99 | not `ok` |
| --- | --- | --- | --- | --- |
| **the limit:** the floor at 2,000 a second | 2.7 → 9.9 | 4.9 → 32 | | |
| the floor at the peak's rate | 5.9 → 12 | 16 → 29 | | |
| **the whole run** | **7.5 to 8.3 → 8.6 to 12.5** | **17 to 21 → 40 to 52** | 110 → refusals | none → 4,171 of 111 million |
| calm, seconds 20 to 125 | 8.4 → 10.4 | 16 → 28 | 70 → refusals | none → those 4,171 |
| a node is dead | 7.8 → 8.8 | 15 → 21 | 110 → 193 | none |
| it catches up | 7.5 → 8.7 | 14 → 19 | 52 → 81 | none |
| the lap | 7.7 → 11.8 | 14 → 30 | 46 → 152 | none |
| a replica's own time to answer, on the median node | 1.1 → 1.7 | 6.1 → 26 | | |
| a sync of its write-ahead log | 0.30 → 0.19 | 1.5 → 2.7 | | |
| 1,000 quiet callers | 23 to 28 → 42 to 47 | 83 to 175 → 242 to 258 | 557 → refusals | 189 → 10,430 of 10 million |
| the burst | 13 to 24 → 16 to 34 | 80 to 184 → refusals | refusals | 0.3% → 9.6% |

The 4,171 were all one generator's, in three seconds when its host withheld up to 4.6 cores. In the burst, one shard's leader lacked 3.4 cores, and another of its replicas lacked 4.3 and had stepped aside. We didn't trace the refusals to that shard.

| phase, in seconds | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- |
| preload: the 12 senders | 381 → 250 | 404 → 335 | 404 → 335 | Their generator's host withheld the most |
| preload: the nodes' recompute | 408 → 342 | over 443 → 344 | unfinished in both | One node lacked 3.5 cores |
| a large merge of 0.6 GB | 20 → none | 27 → none | 38 → none | The largest was 0.4 GB, on that node. Elsewhere it was 0.2 |
| a lap of about 3.2 GB | 148 → 208 | 185 → 304 | 191 → unfinished | It is spread, so most took about 195 s. The four slowest lacked about 2.5 cores or more |
| the return of one node | | | 37 → 27 | It waited for the log throughout, and loaded its keys meanwhile |

The returning node applied about 940 entries a second in place of 800, on about two cores once its keys were loaded. **So most of its gain is the early loading, and what limits the log is still open.**

| a node's cores | preload | calm | lap |
| --- | --- | --- | --- |
| computing | 2.15 → 2.17 | 1.30 → 1.74 | 1.89 → 1.66 |
| sending | 1.14 → 0.97 | 1.37 → 1.10 | 1.43 → 0.98 |
| waiting for the disk | 0.16 → 0.12 | 0.14 → 0.11 | 0.20 → 0.14 |
| polling | 0.57 → 0.57 | 0.77 → 0.68 | 0.80 → 0.60 |
| withheld by the host | 0.30 → 1.27 | 0.31 → 1.20 | 0.19 → 1.35 |
| idle | 3.64 → 2.82 | 4.05 → 3.08 | 3.46 → 3.20 |
| MB written a second | 74 → 54 | 42 → 31 | 71 → 43 |

This time, several shards scanned their runs for a comparison during the calm seconds.

| bytes for one copy of an event | the whole run | calm | during the lap |
| --- | --- | --- | --- |
| the write-ahead log, and all else | 604 → 482 | 601 → 480 | 598 → 459 |
| the shard's log | 300 → 226 | 297 → 226 | 297 → 222 |
| the stream's runs and ids | 178 → 40 | 178 → 45 | 176 → 37 |
| packing, merges and laps | 819 → 456 | 429 → 361 | 1,443 → 794 |
| **all** | **1,901 → 1,204** | **1,505 → 1,112** | **2,514 → 1,512** |

Each run had one lap, so these figures don't include what later laps save. The largest process had 9.9 GiB of its 12.

**The survivors collected garbage six times in the minute without a spare,** against once before. Two to three seconds after four of those, by the generators' count, callers had a p99 of 110 to 190 ms.
The two never collected in the same second then. But both were busy with a background job that began as their comparison ended, and that added about 3 GB to each process. Before the kill, each had collected in eight or nine of its first 12 seconds, mostly the same ones.
By reading, that job is the check of resident records, `audit.Residents`, but we have no profile of it. **So [putting collections off](collecting-in-turn.md#putting-it-off) doesn't last a minute beside it.**

**The backlog stayed under 0.6 million rows,** against 9 million, and 25,000 calls were sent again, against 83 million. Its cause was never found, so one run doesn't show that it is gone.
