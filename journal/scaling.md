# Scaling on separate machines

## The questions

On one machine all nodes share its cores, so more nodes can't serve more, and a killed process loses no unsynced write. Only separate machines can answer these:

1. How does saturation grow from 3 nodes to 6, 12 and 30 of one size? The model says 1.3, 1.8 and 3.2 times. It needs 30 machines, and generators.
2. What is the p99 at a light load, beside the floor's on the same machines?
3. Does a power cut under load lose anything with the present write-ahead log and segments?
4. What do three zones 1 ms apart add?
5. Do 18 machines of eight cores serve 1,000,000 events/s, all `ok`?
6. Do 1, 2 and 5 change with the new admission rule and fewer log entries? On one machine, twelve nodes' profile shows no cost of sharding but rows and packets, and the caller runs out of cores first.
7. Do 300 small machines serve 500,000 events/s over 300 million cards, while a zone is lost? One machine has neither the cores nor the disk.
8. Does growing from 3 nodes to 6 at half of saturation keep the p99 within 1.5 times? On one machine it doubles, but there six nodes share one disk, and are as slow after the move. It needs 6 machines.
9. Do 1, 2 and 5 change with the final engine? Since those runs, a replica that has fallen behind skims and gains on a fast log. On one machine 18 nodes can't have eight cores each.
10. Does a client that gathers calls for a part of its round trip change 5, and 1 at 30 nodes? One machine has no network that queues packets.

## Method

Virtual machines with AMD EPYC cores: four for a node, and eight for a generator. They were at least 2 ms apart, through tunnels that took about a core of each busy node.
**Their hosts withheld 0.1 to 2.2 of a node's four cores**, changing by the minute, and some generators fell a second behind. So only the ratios mean anything, and those roughly.

The build was "Let calls gather after a flush that outlasts the gap", with the reference features, three zone labels and no TLS. Clusters began empty.
Each point is `velocity load` for 8 s after 3 s, summed over the generators. The floor sent 128 bytes to the groups of five random keys, and waited for two synced replies from each.

## Saturation

The most `ok` answers a second, over a ladder of five or six rates:

| nodes | 3 | 6 | 12 | 30 |
| --- | --- | --- | --- | --- |
| one client on each generator | 145,000 | 183,000 | 202,000 | 399,000 |
| three clients on each | 163,000 | 206,000 | 266,000 | 461,000 |
| that, against three nodes | 1 | 1.26 | 1.63 | 2.8 |
| the model | | 1.3 | 1.8 | 3.2 |
| the highest rate tried with all `ok` | 130,000 | 188,000 | none; 99.9% at 160,000 | none |

All three ratios are missed. No checked answer was wrong.

The first row measured the clients. A client's window was three of its *quickest* round trips, or 2,048 calls, while the usual one here took 30 to 50 ms. So each stopped near 50,000 a second, with half of the nodes' cores idle.
Admission has been rewritten since. In the second row nodes used about 3.2 cores, tunnels included, and the larger clusters were more likely to have a starved one.

### With the new admission rule

The build was "Give an idle store's recompute the stream's threads as helpers", with three clients on each generator. The second ladder put the three small clusters on other machines.

| nodes | 3 | 6 | 12 | 30 |
| --- | --- | --- | --- | --- |
| the most `ok` a second, in two ladders | 191,000; 210,000 | 276,000; 267,000 | 377,000; 400,000 | 751,000; 672,000 |
| against three nodes | 1 | 1.44; 1.27 | 1.97; 1.91 | 3.9; 3.2 |
| the highest rate tried with all `ok` | 180,000; 210,000 | 180,000; 230,000 | none; 368,000 | none; none |

The means meet the model, and one of the six ratios misses it. No checked answer was wrong. Most nodes lost under 0.5 of a core to their hosts, and some 2.
Thirty nodes were erratic: 99.4% `ok` at 744,000 a second, but 87% at 384,000 while six nodes were starved.

## Light load

p50 and p99 in ms, from one quiet Go client.

| nodes | events/s | Velocity | the floor | p99 against the floor's |
| --- | --- | --- | --- | --- |
| 3 | 1,000; 5,000 | 14, 30; 18, 49 | 12, 35; 11, 34 | 0.85; 1.4 |
| 6 | 1,000; 5,000 | 9.6, 27; 8.8, 24 | 4.8, 12; 6.7, 19 | 2.2; 1.3 |
| 12 | 1,000; 5,000 | 27, 83; 17, 33 | 8.5, 25; 14, 29 | 3.3; 1.1 |
| 30 | 5,000 | 33, 122 | 40, 114 | 1.1 |
| 3, once the other machines had gone | 2,000, twice | 7.0, 16; 6.5, 14 | 2.3, 5.9; 2.6, 8.4 | 2.8; 1.7 |

The later build, twice each at 2,000 events/s, had 1.3 and 2.5 times the floor's p99 on 3 nodes, 3.0 and 0.9 on 6, 1.1 and 1.9 on 12, and 2.2 and 1.0 on 30.

The aim of 1.5 is met only where starvation hides the difference. A quiet client relays through a node, so it takes two and a half round trips where the floor takes one. That is cheap only while round trips are.

## Zones

No round trip could be under 2 ms, so we set 3 between zones and left 2 within the callers'. That added 1.3 ms to the floor's p50 at 2,000 events/s, and 2.5 at 20,000. Each figure is a p50 in ms, in two runs.

| caller | one zone | three |
| --- | --- | --- |
| a quiet Go client that names no zone, at 2,000/s | 7.0; 6.5 | 10.4; 10.4 |
| HTTP to the node in its zone, at 2,000/s | 5.8; 4.8 | 8.7; 10.8 |
| a busy Go client, at 20,000/s | 4.5; 8.3 | 8.4; 12.3 |

So zones added about 4 ms, where the protocol says one or two times the floor's 1.3 to 2.5. Like runs differed by as much, so this neither confirms nor refutes that.

## Power cuts

Six nodes took 30,000 events/s from `load` and 600 requests a second from `fault-test record`, for 75 s. One node lost power, and later all six did, twice. Each cut dropped unsynced writes, and we deleted the witnesses as a reboot would.

All 13 exercised checks passed over 30,887 stored writes. `load` found no wrong answer in 1.2 million checked, and the audit no difference in 12 million buckets.
The one node's loss didn't show in the rate. After a cut of all, with the nodes started 3 s later, the rate was back within 7 s and 5 s.

## 3 to 6 nodes under load

At 75,000 events/s the p99 was 15.8 ms before, 17.2 while the history was copied, and 44 in the step `copying`. In the next two steps 39,562 calls were refused. [Both causes](resharding.md#growing-under-load) are fixed since.

## A million events a second

Eighteen machines of eight cores and twelve generators, on "Follow one event through the three paths". That build has the new admission rule, and workers that poll. Hosts withheld up to 2 of a node's cores.

| offered a second | 480,000 | 720,000 | 864,000 | 1,008,000 | 1,200,000 |
| --- | --- | --- | --- | --- | --- |
| `ok` a second | 446,000 | 598,000 | **711,000** | 704,000 | 464,000 |

Missed. No checked answer was wrong. Three generators were starved, and lost calls at every rate. The other nine had over 99% `ok` up to 72,000 a second each, at a p50 of about 20 ms.
A second ladder with only those nine reached 610,000: the hosts' starvation had moved to two others.

A node used 4.2 cores, and its tunnels 1.5 more. A seventh of its profile was polling, a third counting, and the judge, which is one task, was half busy. So we found no thread that was full, and don't know what the limit was.
Every event waits for the slowest of about four shards, and two starved replicas in any one are enough. **Past saturation the rate fell by a third**, which needs a look on quiet machines.
The six shards' touches were within 3% of their mean.

A later build did worse on worse hosts: 444,000 `ok` of 810,000, 549,000 of 1,020,000, and then about 400,000 at any rate. Six nodes lost 2 to 4.7 cores at some time.
**Two replicas that were starved once stayed at under half their peers' CPU for the remaining 100 s**, one of them with hardly any steal, and some answers said `catching_up`. So their shards had no spare.
We suspected that old entries go one message at a time, but a message grows with the log, up to 4 MiB. [Four causes were found later](staying-behind.md).

## 300 nodes on one machine

**At first this failed, twice.** The nodes had 128 MiB each and kept their files in RAM. One quiet Go client sent 200 events/s, with a timeout of 5 s. Thirty nodes answer all of that, also while a zone is lost.

| cores | founding | idle | under the load |
| --- | --- | --- | --- |
| 17, shared with much other work | 73 s | 1.0% of a core a node, and 16 sockets | Nearly every call timed out, before any fault. About 20 s after a zone was killed it recovered, and the last seconds were all `ok`. 40% were in all |
| 14 of their own | 16 s | 1.6%, which is 4.8 cores in all | Nearly every call timed out for two minutes, with 1,400 threads waiting for a core. The run was cut short |

No answer was wrong. Leaders were spread over the zones: 36, 32 and 32, and then 29, 34 and 37.

We first blamed the other work, and then a storm of dials. **The cause is plain CPU.** Sixty nodes with the same load for each took 1.8% of a core when idle, and 5.9% under it, with hardly more sockets.
So 300 need 18 cores. A node gets nine frames a second, and wakes 46 times for each. Half of its profile is system calls, and a third Go's scheduler. The dials are an effect: late calls are hedged through further gateways.

Nearly every frame was an entry of its own, so a leader now gathers for 20 ms times the number of shards, up to 300. Side by side on very crowded cores, 48 nodes took 2.8% each against 3.1%.

| 300 nodes on 14 cores, with that | cores idle | under the load | with a zone lost | `ok` within 5 s |
| --- | --- | --- | --- | --- |
| 200 events/s | 5.5 | 12.4 | 12.8 | 83% |
| 50 events/s | 5.7 | 8.4 | 8.8 | all 2,676, at a p99 of 1.2 s |

Each is one run. What is left is spread thin: ticks, beats, and two goroutines that carry each message to and from the loop.
A node that takes HTTP calls still keeps a link to every node that they need.

**With the whole machine it passed.** On b9e6da0d and 31 cores, in one run at 200 events/s, all 9,636 answers were `ok` and right. The p99 was 5.6 ms and the longest 35, with 100 nodes killed halfway.
The nodes took 2.2 cores when idle, 7.5 under the load, and 7.7 with the zone lost. Nothing was changed for this, and we don't know why that is so far below the earlier runs. The host withheld little this time.

## 300 machines

**Missed.** The nodes had two cores each, in three zones. Fourteen generators of eight cores had one client each. The preload was built with 40,000 calls in flight, in place of 2,048.

| a client's flushes | the preload, in all |
| --- | --- |
| as they are | 120,000 events/s. A generator's tunnel was full at 55,000 packets a second, which is six for each event. A node used a quarter of a core |
| its queue waits a quarter of the quickest recent round trip ("Let a large cluster's callers gather calls for a part of the round trip") | About 440,000 after 25 s, and less later. Each client swung between 60,000 and 12,000. Calls that a window lets go don't pass the queue |
| the coordinator waits so ("Space a large cluster's flushes in the coordinator…") | 930,000 at first, falling under 100,000 within 40 s |

Each try began again at the first card, so the last sent only old ids, which cost a node several times as much. That spoils the comparison. We stopped with about 60 million cards of 300 million, and read 40 million.

With the third build we offered 504,000 events/s, with a timeout of 5 s. Of 30 s, 42% were `ok`, and the rate fell from 310,000 to 140,000. Of another 60 s, 54% were, and a zone was killed halfway.
**The rate rose then, from 120,000 to about 400,000.** That points to packets as the limit, and not to the nodes' work. None of 8.2 million checked answers was wrong.
Six shards showed as unavailable as the load ended, and none a few seconds later. The 200 nodes then answered all of 3,000 events/s `ok`. Some very late answers said `clock_skew`, though no clock was changed.

We took the spacing out again, since it didn't cure the collapse, and wasn't tried on a prompt network. A client needs something like it: a frame of one or two rows is what fills the tunnels.
Our guess for the rest is that late confirmations make every shard deliver to every other. One node had 1,400 connections. Reproduce that on one machine, with a limit on packets, before borrowing 300 again.

## The final engine

The engine was b9e6da0d, in a release build. The method is as above, and the runs took 84 core-hours. No checked answer was wrong in any of them.

| the most `ok` a second | 3 nodes | 6 | 12 | 30 | 30, [gathering calls](#gathering-calls) |
| --- | --- | --- | --- | --- | --- |
| three clients on each generator | 180,000 | 284,000 | 422,000 | 645,000 | 731,000 |
| against three nodes | 1 | 1.58 | 2.34 | 3.58 | 4.06 |
| the highest rate with all `ok` | 180,000 | 230,000 | none | none | none |
| one client on each | 227,000 | 298,000 | 405,000 | not run | 720,000 |
| against three nodes | 1 | 1.31 | 1.78 | | 3.17 |
| the highest rate with all `ok` | 180,000 | 270,000 | 270,000 | | 720,000 |

The last column ran on other machines. The first ladder meets the model, and the second misses it by 1% at 12 and 30 nodes.

### Gathering calls

One client at only 40,000 events/s had half of its calls refused by 30 nodes, which used 0.4 of a core each. It flushes up to every 100 µs, and each flush is a packet to nearly every node.
We take it that its own tunnel was full, as on 300 machines. That brought back the rule which we had tried there and taken out.

Eighteen machines of eight cores had twelve generators, with one client each. These are thousands of `ok` answers a second. A star means that all were.

| offered | 480 | 720 | 864 | 1,008 | 1,008 | 1,008 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 379 | 509 | 570 | 651 | 607 | | 636 |
| 84f5dfcd again, on the same machines | 480 | 713 | 848 | 746 | 651 | | 511 |
| **as chosen**, on other machines | 480* | 720* | 864* | **1,008*** | 989 | | 965 |
| as it was, next on those | 480 | 699 | 337 | 400 | 221 | | 243 |
| as chosen, next on those | | | 708 | 879 | 569 | 338 | |

The chosen rule is "Let a large cluster's busy client gather calls for a quarter of its round trip". It times one call of each flush, where 84f5dfcd had admission time every shard's answer.
At 480,000 it cut the p50 from 30 ms to 10, and the p99 from 104 to 25. The run with all of 1,008,000 `ok` had a p99 of 43 ms. The lone client of 30 nodes now has every answer `ok`.

**The million was reached once in five runs, so it isn't dependable here.** In every ladder some node lost 4 of its 8 cores or nearly, and in the last three nodes lost 2 to 4 for most of the time.
**The rate still falls as an overload lasts**, and some answers then say `catching_up`. A few replicas ran at under two thirds of their peers' CPU with little steal. We didn't trace that.

**What a real cluster pays**, by arithmetic, since we timed no prompt network with so many nodes. The rule applies to busy clients of more than 16 nodes, and only while their quickest call takes over 1 ms. So one zone pays nothing.
With zones 1 ms apart the quickest write takes about 1.5 ms, and the gap grows from 250 µs to 375. That adds about 60 µs to a write on average, and 125 at most.
A read's gap grows from 100 µs, which adds 140 on average and 275 at most. A full batch still leaves at once.

### Growing

Three machines of four cores became six at 90,000 events/s, which is about half of saturation, with 1.6 million events before. These are the medians of each second's p99, in ms.

| step | before | `sending` | `copying` | `ready` | `switched` | `leaving` | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seconds | 13 | 26; 25 | 8; 9 | 2 | 1 | 2 | 21 |
| p99 | 13.6; 14.1 | 7.6; 5.8 | 10.0; 10.4 | 12.0; 11.8 | 15.3; 11.8 | 27.6; 12.8 | 14.3; 11.6 |

All answers were `ok`, and the whole runs' p99 was 14.4 and 13.2 ms. That is within 1.5 times, except for one run's `leaving`. But a p99 of 14 ms would hide the millisecond that one machine showed.
We don't know why it falls while keys are sent. A third run, at 100,000, went from 11.8 to 9.0 and 12.9, and its load ended in `copying`.
Two more, on other machines, were overloaded before the move began, and had 79% and 93% `ok`. The second got worse from `ready` on.

Under this load the giver copied only about 170,000 events a second. So it gained slowly, and left 8 s of work for `copying`.

### Light load

The p99 in ms of one Go client, and then the floor's, in one run of 5 s each. The aim of 1.5 times is met in half of them and missed in three. The last is on the line.

| nodes | 3 | 6 | 12 | 30 |
| --- | --- | --- | --- | --- |
| 2,000 events/s, through a node | 14.5, 4.3 | 8.3, 10.5 | 10.4, 11.2 | 15.3, 27.1 |
| 40,000, straight to the replicas | 6.2, 3.9 | 15.7, 18.5 | 40.4, 11.0 | 120, 80, gathering calls |

Twelve nodes may have the same trouble with packets, but they are under the rule's 16.

## Release 0.6, with quiet callers

[Doors](doors.md), [gateways that follow the load](full-frames.md) and [two counters of three](two-of-three.md) have run on one machine only, where more nodes can't serve more.
Every large run above had busy clients, whose calls share packets. A quiet caller's don't. These questions are written before the machines are borrowed:

11. How many quiet calls a second does one of these machines carry, as a node and as a generator, at two, four and eight cores? That sizes the rest. It needs two clusters of three nodes, and a few generators.
12. Do 1,000,000 events/s hold over 300 million cards, all `ok` in three runs of three, while a node and then a zone are lost? [By arithmetic](doors.md#the-size-of-a-cluster-for-a-million) it needs 36 nodes of eight cores.
13. Do 102 nodes of two cores serve 2.6 times what 30 do?
14. Only if they do: do 300 nodes carry 500,000 events/s, all `ok`?
15. Added later: on 48 nodes, 500,000 events/s through the loss of a zone did far worse after the gateways were put on different shards. Was that the change, or the other machines? It needs both builds in turn on the same 48.

**12 and 13 were missed, so 14 wasn't asked.** No checked answer was wrong in any run. The runs took 406 core-hours.

### Method

The machines were as above, with TLS and three zone labels, and [the steps](../bench/machines/README.md) are written down. Unless a row says otherwise, about 1,000 quiet Go clients had a timeout of 1 s.
The floor is a synced write to two of three machines at 2,000 a second, on the idle cluster. Its figure is the median p99 of several trios, which ranged from 2.4 to 53 ms, but for one starved generator's 10 s.
A run's p99 is that of a generator's median second.

A generator holds every answer to both bounds up to 10,000 events/s, and those of a sample of keys beyond. So every answer was checked only on 30 and 102 nodes, up to 86,000 and 156,000 a second.

**These machines differ from real ones in two ways that decide the results.** A machine's tunnel is one thread, which carried about 100,000 to 150,000 packets a second, in and out together. A quiet call takes about two.
And in every large cluster some machines lost a third to two thirds of their cores to their hosts, and then carried far fewer packets. With a zone lost, every shard needs both of its survivors.

For question 11, three nodes of eight cores answered all of 120,000 events/s for 12 s, from two generators. Three of two cores answered all of 18,000, 99.5% of 36,000 and 70% of 54,000.
A generator's polling threads starved its tunnel: at 40,000 a second it was 13 to 16 ms late at p99 with two lanes, and 1 ms with one. Later runs have one.

### Gateways filled their network

The first runs, of `cbdcaf71` on 36 nodes of eight cores, collapsed. They lasted 12 to 30 s on an empty cluster, and the floor was 7.7 ms.

| callers | offered a second | `ok` a second |
| --- | --- | --- |
| quiet | 250,000; 500,000; 1,000,000 | 59,000; 58,000; 55,000 |
| 1,000 gRPC streams | 500,000 | 48,000 |
| 16 busy clients | 1,000,000 | 947,000 |

The gateways had two idle cores, a full tunnel, and replicas that replied after seconds. Each may flush 2,000 times a second, and a flush is a packet to most of the other 35 nodes, with replies and confirmations.
Busy clients did well because they [gather calls for a quarter of their round trip](#gathering-calls), which gateways didn't. These trials looked for a gap, in single runs of 15 s:

| nodes × cores | gap | other changes | thousands `ok` of 500 | of 1,000 |
| --- | --- | --- | --- | --- |
| 36 × 8 | a quarter of the quickest call | more gateways from 32,000 calls each | 318 | 423 |
| | a half | from 12,000 | | 412 |
| | a half | the same, and `--doors=always` | | 425 |
| | 5 ms | from 12,000, and `--cores 7` | | 371 |
| 72 × 4 | a quarter | from 12,000, and [both changes below](#where-the-gateways-are) | 432 | |
| | all of it | the same | 469 | 782 |
| | all of it | every node a gateway, and `--doors=always` | | 693 |
| | 15 ms | every node a gateway | | 555 |

A gap of the whole round trip would cost a real cluster with three zones half a millisecond for nothing. So the rule adds only what a call took beyond 3 ms, which we take for queues.
Thirty nodes of two cores then ran each rule by itself, in turn, for 12 s. The offer was 120,000 a second twice, and then 90,000, since one generator had hung.

| a gateway's gap | `ok`, % | frames a second on a replica |
| --- | --- | --- |
| 450 µs, as it was | 46; 69; 70 | 2,400 to 3,200 |
| a quarter of the quickest call, up to 10 ms | 76; 84; 89 | 2,000 to 2,200 |
| **that, or all of it but 3 ms, up to 20** (`e8d642cc`) | 90; 97; 99 | 1,200 to 1,500 |
| the same, with gateways on different shards | 88; 93; 97 | 1,100 to 1,500 |

**What it costs,** by arithmetic. It applies only to clusters of over 16 nodes, and to a gateway only while its quickest call takes over 1.8 ms. A slow disk passes for a queue: with calls of 8 ms, a call waits 2.5 more on average.
Busy clients have the new rule too, and weren't timed against the old one.

### Where the gateways are

With that gap, 48 nodes of six cores answered 99.6% of 500,000 a second, and all after the first two seconds. But with a zone lost, the 12 gateways that were left carried up to 146,000 packets a second, and the other nodes about 20,000.
The gateways were also all the replicas of the first six shards. `ca8fd841` has two changes:

- **Different shards.** Gateways are taken one from each shard, so that a shard can outvote one that is swamped.
- **Wider.** A crowded gateway that flushes seldom counts as full, so its callers spread, and their spare links spread with them.

| | neither | different shards | wider | both |
| --- | --- | --- | --- | --- |
| 21 × 6 at 360,000/s for 12 s: not `ok`, % | 4.9; 3.2; 3.6 | 0.00; 0.18; 0.00 | 2.1; 0; 0.03 | 0.04; 0.03; 0.05 |
| the p99 of those, in ms | timeouts; 324; timeouts | 199; 239; 124 | 231; 90; 177 | 97; 120; 182 |
| 48 × 6 at 1,000,000/s for 15 s: `ok`, % | 54 | | 65, or 46 if spare links don't spread | |
| 48 × 6 at 500,000/s for 30 s, with a node and then a zone killed: `ok`, % | 73; 74; 77 | | | 73; 58; 63 |

**So the gain isn't settled, and question 15 is still open.** On 21 nodes both helped, though the runs with different shards always came second on their cluster, and so had warm links.
The last row went the other way. One of its generators was starved throughout, and its processes outlived each run and dialled the next cluster.
Our guess is that a gateway in every shard hurts where any other node may be starved, since that shard then has two slow replicas. We kept both, since they won where a run could nearly pass. Repeat the last row on machines that keep their cores.

### A million through the loss of a zone

Forty-eight nodes of six cores had 24 generators. They loaded 300 million cards in 111 s, and in 223 s on other machines with fewer calls in flight. A node then had 4 to 7 GB on its disk.
Each row is one run of 90 s, in which a node was killed after about 20 s, and its zone after about 40. Since each failed, none was repeated.

| build | callers | offered a second | `ok`, % | in the last 30 s | p99 of those, ms | the floor's |
| --- | --- | --- | --- | --- | --- | --- |
| `e8d642cc` | 24 busy clients | 1,000,000 | 98.5 | 98.6 | 164 | 10 |
| the same | quiet | 500,000 | 93.0 | 95.5 | 270 | 10 |
| `119a03a1`, on other machines | quiet | 500,000 | 52 | 41 | timeouts | 14 |
| the same | quiet | **1,000,000** | **23** | 18 | timeouts | 14 |

The third run began straight after the load of the cards, and was failing before any kill. Both survivors of one shard then lost three or four of their six cores.

The killed zone was serving again about 130 s after its restart, and 70 s on the other machines. The first time, one shard showed as unavailable until then: one replica had been killed, and another had lost half its cores and been behind since the cards were loaded.
An audit of 48 keys then found no difference.

### 30 nodes and 102

The nodes had two cores, and the build was `ca8fd841`. Each cluster began empty, and took its runs one after another. The figures are of the last 30 s of 90. A star marks a run in which a starved generator left requests unsent, which count as not `ok`.

| nodes | offered a second | `ok` a second | not `ok` | p99, ms | the floor's |
| --- | --- | --- | --- | --- | --- |
| 30 | 50,000; **60,000** | all | none | 227; 202 | 16 |
| | 72,000 | 71,800 | 0.19% | 410 | |
| | 86,000\*; 104,000\* | 83,800; 101,300 | 2.9%; 2.7% | 516; 455 | |
| | 150,000 | **114,000** | 24% | timeouts | |
| 102 | 130,000\* | 128,100 | 1.6% | 244 | 10 |
| | 156,000\*, twice | 152,200; 153,400 | 2.5%; 1.6% | 253; 258 | |
| | 390,000\* | 161,000 | 59% | timeouts | |
| | **156,000**, without three starved generators | 155,600 | 0.13% | 291 | |
| | 225,000 | **202,000** | 10% | timeouts | |

The target is 156,000, all `ok`. No run on 102 nodes was all `ok`, and at saturation they served 1.8 times what 30 did.
**An overload still lowers the rate,** by a fifth at 390,000. A replica's frames rose from 2,000 a second to 5,500, probably because full gateways send their callers on to more.

### Wrong guesses, and what is left

- We sized the cluster for a million by CPU, at 36 nodes. Busy clients took about three cores a node, and the limit for quiet ones was packets.
- **Doors opened in only a few overloaded runs.** They wait for 20,000 requests a second on a shard, and these tunnels were full long before. Forcing them open cut a replica's frames by a quarter, and served hardly more.
- We first counted TCP segments as packets. Those include the tunnel's own, and so are two to four times too many.
- [Two counters of three](two-of-three.md) was on throughout. Survivors went back to counting all keys, as designed. We didn't time it against `--no-leave-keys`.
- On two starved machines, a generator wrote its report and then didn't exit, while its child processes seemed to go on dialling. Nodes had been killed by then. One try on a single machine didn't reproduce that, and we haven't ruled out the Go client's `Close`.

On such a network, let a few busy clients or proxies make the calls. Whether quiet callers can have a million needs machines with real network cards.
