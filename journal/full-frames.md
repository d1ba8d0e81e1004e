# Gateways and gaps follow the load

**Problem.** A frame costs each replica about 13 µs, as much as three rows, and frames grow as coordinators times shards. Nine nodes took 3.7 to 4.0 frames for each event from 100 quiet clients at 15,000 a second.
Callers always spread over [2 + nodes/3 gateways](quiet-callers.md#gateways), and each flushed every 200 µs. The aim was 1.5 frames, with no call held over 500 µs, and no loss on three nodes.

Prototypes with fixed settings showed the way. Two gateways gave 2.1 and 2.0 frames, and two with a gap of 500 µs gave 1.4, on nearly full cores.
Two others halved the packets, by sending to two replicas or by having one pass the frame on. Saturation hardly moved, so it is frames that count.

**Decision.** Each node measures its calls a second and how busy its front threads are, over about 100 ms. That one meter sets the node's gap, and tells its callers whether to gather, stay or spread.
[The architecture](../docs/architecture.md#gateways) has the rules. Nothing here bears on an answer's being right: any node may coordinate any call.

## Who decides how many gateways

Only the chosen option was built.

| option | verdict |
| --- | --- |
| The control shard, in the map | A burst would wait for a report, a round of Raft and a new map for every caller |
| Each node infers the cluster's rate from the rows that its replicas get | No feedback to go wrong, but a hot key or a busy client misleads it, and it says nothing of the gateway's own threads |
| A full gateway sends some callers on to the next | With 100 gateways a burst walks a long chain, with a handshake at each step |
| **Callers halve their choice while their gateway is roomy, and go straight back when it is crowded** | Chosen. Roomy is 40% of full, so a halving leaves a gateway at 80% at most. The way back is a link that is already up |

The load is a message of its own, sent only when it changes, so answers are no longer. A node of release 0.5 never sends it, and callers who had gathered on one would stay through a burst. So no node is roomy before cluster version 3.

## The gap

| gap | when | why |
| --- | --- | --- |
| 450 µs | several shards on different nodes, from 4,000 calls a second | It leaves a timer 50 µs to be late. Below that rate it would add under one call to a flush |
| 200 µs | otherwise, and whenever a read or 32 calls wait | As before |

**A third gap lost.** `f3d75573` waited 300 µs while the fronts were over half busy, since in a prototype on a noisy host that took the p90 of 1,000 HTTPS callers from 2.6 ms to 2.0.
A timeline then showed that a frame's wait was a third of the median answer. With 1,000 Go clients and TLS at the peak, in three pairs of 30 s on a quiet machine:

| gap | p50, ms | p99, ms | µs of CPU an event | cores of steal |
| --- | --- | --- | --- | --- |
| 300 µs | 1.18; 1.06; 1.05 | 5.21; 3.09; 3.73 | 26.0; 26.1; 25.6 | 0.16; 0.06; 0.04 |
| 200 µs | 0.99; 0.97; 0.92 | 3.34; 3.12; 2.05 | 26.5; 26.7; 25.8 | 0.02; 0.03; 0.02 |

It saved 0.4 µs, and cost about 0.1 ms at the median. Its side had more steal each time, so the p99s prove little. We removed it, without timing it over HTTPS.
[A better measurement](the-way-in-at-its-floor.md#flushes) later brought back a gap that grows with the fronts' load.

## Figures

In simulated time, 300 real relays on nine nodes gather on one gateway at 15,000 calls a second, and on two at 34,000. In a burst to 500,000 they are on all five within 10 ms, without a dial.

Nine real nodes and 100 clients shared four crowded cores, with folders in RAM. These are single runs of 6 s, of both changes together:

| offered | build | gateways in use | frames an event | packets with data | `ok` | p50; p99 in ms |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000/s | before | 5 | 2.68 | 8.4 | all | 27; 78 |
| | after | 3 | 1.46 | 6.3 | all | 26; 295 |
| 15,000/s | before | 5 | 0.97 | 3.4 | 55% | 938; 1,409 |
| | after | 3 | 0.65 | 3.4 | all | 111; 346 |

The cores were full, which fills frames by itself, so these don't show that the aim is met. By arithmetic, one gateway at 15,000 a second gives about 1.2.
The callers stopped at three gateways, probably because a thread that waits for a core counts as busy. `velocity_replica_frames_total` gives the count on any cluster.

On a quiet machine of 32 cores, the same nine nodes ran twice for 6 s with each build, in turn. Every answer was `ok`.

| offered | build | frames an event | p99 in ms |
| --- | --- | --- | --- |
| 15,000/s | before | 5.76; 5.77 | 1.88; 1.87 |
| | after | 3.19; 3.36 | 1.60; 1.57 |
| 60,000/s | before | 2.72; 2.70 | 2.34; 2.59 |
| | after | 1.40; 1.26 | 2.19; 2.32 |

So frames about halve, and **the aim of 1.5 at 15,000 a second is missed.** We didn't record on how many gateways the callers were. Each halving takes a second, so runs this short may understate the gain.

### A busy thread isn't a full one

Longer runs still gave 3.1 and 3.5 frames. The callers had stopped on three gateways, whose one front thread each was just over half busy at 3,400 to 6,300 calls a second.
Most of that time is a cost of each flush and each wake-up, which doesn't double with the calls. So we tried a meter that ignores it, once for 8 s after 6, on the quiet machine:

| at 15,000/s | gateways | their fronts' share | frames an event | p50; p99 in ms | µs of CPU an event, with polling |
| --- | --- | --- | --- | --- | --- |
| roomy only under half busy | 3 | 52% to 56% | 3.51 | 1.61; 2.77 | 495 |
| whatever the share | 1 | 92% | **1.18** | 1.43; 2.30 | 319 |

That gateway still flushed about 1,970 times a second, which is all that its gap allows. So a busy gateway is now roomy while it flushes over 1,500 times a second, and full only under 1,000.
**That rule itself hasn't been timed.** By those figures it gives the second row. One that has 12,000 calls and can't take twice as many would have its callers gather and spread about once a second.

### More gateways than a third

A call from a quiet client with TLS costs its gateway's fronts about 30 µs. So a million a second need 30 cores, which the 14 gateways of 36 nodes of eight cores don't have: each has two front threads.
A caller whose gateway stays full for 300 ms now doubles its choice, up to all nodes. [Doors](doors.md) keep that many coordinators' frames cheap. This is tested only in simulated time.

## What it costs

- A write on a cluster with several shards waits up to 250 µs longer.
- A gathered gateway's pause is felt by all the callers of its zone, and costs each a hedge. That node also holds a link from each.
- With three zones there are three gateways at least, so 15,000 calls a second should take about 2.5 frames each. That is arithmetic.

## Where this ends

[Doors](doors.md) take over once every gateway is full, and its 16 to 32 calls still divide among so many shards that frames have only a few rows.
