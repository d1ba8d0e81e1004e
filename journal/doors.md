# Doors

**Problem.** A frame costs each replica about 13 µs, as much as three rows, and frames grow as coordinators times shards.
[Fuller flushes](full-frames.md) end where every gateway is full, and its calls still divide among so many shards that a frame has a row or two.

**Decision.** While a shard gets many thin frames, each goes to one of its nodes, which joins them. [The architecture](../docs/architecture.md#doors) has the rules.

## What a door does

| option | verdict |
| --- | --- |
| Send to two replicas, or have one pass each frame on unchanged | Prototypes halved the packets, and saturation hardly moved: 44,000 to 66,000 rows/s, against 48,000 to 65,000 |
| A door is a coordinator that takes each part as a relayed call | Not built. It would decide outcomes for one shard, and the caller would have to merge those, with stale values, moving keys and doubts |
| **A door joins frames, and divides the replies again** | Chosen. The coordinator names the replicas and judges their own replies, so no rule of outcomes or values exists twice |

It runs on the loop. That needs no new link, makes one door a node, and lets the simulator run it. The loop then pays for each part's two system calls. All its sockets took about a fifth of a saturated core.

- **A hedge goes straight to the replicas,** and not to another door as first planned. It then outlasts any one fault, and saves a hop.
- **Moving keys do take doors,** since a replica answers every group of a row. A large cluster needs them most while it grows.
- **A coordinator confirms early,** at three quarters of the replicas' wait. Otherwise one slow shard leaves nearly every joined frame unconfirmed, and all rows are delivered to all shards.
- **Late confirmers share one frame, and so do light callers in an overload.** With a frame for each, a stall of the door itself would end all joining just when it is needed.

## Figures

These are single runs on a quiet machine of 32 cores, with syncs on and young state. No checked answer was wrong.
One shard had one core a node and features on one key, under `velocity load --callers 120 --direct`. Runs lasted 15 s unless stated.

| rows/s | doors | `ok` | p50; p99 in ms | frames a second on a replica |
| --- | --- | --- | --- | --- |
| 50,000 | never | all | 34; 270 | 46,800 |
| 75,000 | never | 87% | 151; timeouts | 46,700 |
| 50,000 | auto | all | 2.2; 6.9 | 6,900 |
| 100,000, twice | auto | all | 6.6; 26 and 4.3; 17 | 3,400 and 4,300 |
| 100,000, **the last 30 s of 90** | auto | all | 8.3; 32 | 3,000 |
| 125,000 | auto | 70% | 73; timeouts | 7,200 |

So doors double the rate. On a crowded host they reached only 55,000 to 80,000, against 45,000 without them.
**A gap of 450 µs lost to 200.** It saved a third of the frames, but served no more, and gave p99s of 8.7 and 35 ms at 50,000 and 100,000.

Three nodes of four cores took 40,000 events/s from 120 callers for 6 s, with one node paused or killed after 2. All answers were `ok`.

| p99; p99.9; longest, in ms | no fault | paused | killed |
| --- | --- | --- | --- |
| coordinators, through doors | 1.8; 2.4; 5.5 | 2.2; 2.9; 6.2 | 3.2; 5.1; 9.3 |
| quiet clients, through gateways | 1.0; 1.2; 2.1 | 1.3; 4.6; 11.1 | 1.2; 2.1; 5.3 |

A door's pause cost less than a gateway's. **Its death cost more at p99,** and about as much for the longest call. We didn't trace why.

**Doors haven't been timed across shards.** Twelve nodes with 60 coordinators at 30,000 events/s got about 18,000 frames a second for each shard, so none opened. The simulator and the fault test do use them across shards.

## Wrong guesses

- We first counted every request with a frame of up to eight rows. By arithmetic, three busy clients with some reads would then open the doors of three nodes, for a hop and little joining. There, only requests of one or two rows count now.
- A door that was outrun was avoided for a second, even if all three were. A saturated shard then got direct frames, which made it worse. The one that was outrun longest ago is now used.
- The generator first ran each coordinator on a thread of its own, in processes of one core. It was then the limit at 30,000 rows/s, and its lateness filled the frames.

## The size of a cluster for a million

This is arithmetic. On 36 nodes an event is 3.5 rows, which cost their replicas 70 to 110 µs in all. Frames and doors add about 25, and the gateways 30. That is 125 to 165 cores.
With a zone lost, the rest would use four or five of their eight. [The steps](../bench/machines/README.md) for asking separate machines are written down. There, [packets were the limit](scaling.md#release-06-with-quiet-callers), and doors hardly opened.

## Large machines

A node's loop takes 0.9 to 2.3 µs for a row in full frames, and its recompute 1.6. Each is one thread, and there are eight workers at most. By arithmetic, a node therefore uses 12 to 16 cores.
Several nodes on a machine need no new rule, since a machine is in one zone, and three zones keep a shard's seats apart. A test grows such a cluster under load, and reboots a machine. We haven't timed two nodes against one.
