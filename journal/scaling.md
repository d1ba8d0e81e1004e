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

## Light load

p50 and p99 in ms, from one quiet Go client.

| nodes | events/s | Velocity | the floor | p99 against the floor's |
| --- | --- | --- | --- | --- |
| 3 | 1,000; 5,000 | 14, 30; 18, 49 | 12, 35; 11, 34 | 0.85; 1.4 |
| 6 | 1,000; 5,000 | 9.6, 27; 8.8, 24 | 4.8, 12; 6.7, 19 | 2.2; 1.3 |
| 12 | 1,000; 5,000 | 27, 83; 17, 33 | 8.5, 25; 14, 29 | 3.3; 1.1 |
| 30 | 5,000 | 33, 122 | 40, 114 | 1.1 |
| 3, once the other machines had gone | 2,000, twice | 7.0, 16; 6.5, 14 | 2.3, 5.9; 2.6, 8.4 | 2.8; 1.7 |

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

## 300 nodes on one machine

**This failed, twice.** The nodes had 128 MiB each and kept their files in RAM. One quiet Go client sent 200 events/s, with a timeout of 5 s. Thirty nodes answer all of that, also while a zone is lost.

| cores | founding | idle | under the load |
| --- | --- | --- | --- |
| 17, shared with much other work | 73 s | 1.0% of a core a node, and 16 sockets | Nearly every call timed out, before any fault. About 20 s after a zone was killed it recovered, and the last seconds were all `ok`. 40% were in all |
| 14 of their own | 16 s | 1.6%, which is 4.8 cores in all | Nearly every call timed out for two minutes, with 1,400 threads waiting for a core. The run was cut short |

No answer was wrong. Leaders were spread over the zones: 36, 32 and 32, and then 29, 34 and 37.

We first blamed the other work, and the second run refutes that. The cause isn't established. In the first run the one client had dialled some 235 nodes, and a node's median number of sockets had risen from 16 to 96.
So our guess is a storm that feeds itself: a gateway's first calls dial hundreds of nodes, the relay's link to it falls silent, and the relay takes the next, which dials them all again.
The next step is to send the same load over HTTP through one node, which would tell that from the cost of the frames.

Between the runs, a coordinator with over 16 links down began to dial each once a second, and no longer ten times. Its gain wasn't measured.
A node that takes HTTP calls still keeps a link to every node that they need. The wider window of a move wasn't timed either.
