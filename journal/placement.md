# Placing and moving shards

**Partly superseded** by a default of [one shard for every three nodes](../docs/cluster.md#the-shard-count), and by [the loop](loop.md) for the idle cost. Placing and moving seats stand.

The problem: spread a fixed set of shards over 3 to 300 nodes, evenly and across zones, while keeping what each node pays for the
cluster's size flat. Two costs were known at the start: a replica syncs its log about 25 times a second under load, and beats to each
of its peers ten times a second. Replicas on the same nodes share frames; replicas on different nodes don't.

## Where the seats go

| Option | Result |
| --- | --- |
| A ring, each shard on three neighbours (the first version) | Even, but with three nodes every shard had the same first seat, so one node led them all. It had no rule for growth |
| Hashing (rendezvous or random), not built | With 6 replicas a node, up to 12 neighbours and 600 distinct sets at 300 nodes, and loads far outside 15% |
| Fixed groups of three, not built | The fewest sets, but a cluster could grow only three nodes at a time, and a dead node would need an idle spare |
| **Greedy: least load, then most shards already shared** (chosen) | Gives the fixed groups when the count divides, and degrades gently when it doesn't |

From `go test -v ./internal/control`, three seats and three zones unless noted:

| Cluster | Seats a node | Distinct sets | Most neighbours | Moves (least possible) |
| --- | --- | --- | --- | --- |
| new, 30 | 6 | 10 | 2 | |
| new, 100, no zones | 6 | 100 | 4 | |
| new, 300 | 6 | 100 | 2 | |
| new, 1,000, five zones | 6 | 1,000 | 4 | |
| 3 doubled to 6 | 18 | 5 | 4 | 54 (54) |
| 3 grown to 30, in threes | 3 to 4 | 27 | 7; 8 on the way | 204 |
| 150 doubled to 300 | 3 | 206 | 6 | 450 (450) |
| 501 doubled to 1,002 | 3 | 696 | 6 | 1,503 (1,503) |

Growth mixes the groups more than hoped: 5 sets where 2 would do. The likely cause is that the plan is made afresh each round, with
moving shards held still. Regrouping would cost copies that buy no balance, and neighbours can't exceed twice the replicas, so it was left.

## Leads aren't balanced

A node that returns leads nothing, so a rolling restart leaves the leads on few nodes. Handing them back was considered, and measured first, at 30,000 events/s on one busy machine.
With leads of 12, 8 and 0, the busiest of three nodes used 1% and 5% more CPU than the mean. With 10, 8, 2 and three of 0, the busiest of six used 6% and 7%.
Every replica serves and applies alike, so that is inside the 15% allowed, and not worth an election for each shard.

## How many shards

With 32, the first default, the busiest of 30 nodes holds 4 seats against a mean of 3.2, which is 25% over. With 30 it is even at 30
nodes but 17% and 20% over at 21 and 27. With 36 only 21 nodes miss 15%, among multiples of three. 40 never does, but costs a
three-node cluster a quarter more log syncs than 32, against an eighth. So 36, and two a node from 18 nodes on.

## Who is dead

Nodes report to one control seat, which passes that to the leader. Reporting to all five would give each node five links, and
reporting to the leader would give it 300. The controller keeps nothing but the map, so a new leader times every silence afresh, which can
delay a replacement but never hasten one. The clock also restarts when an outage ends; otherwise the last node of a returning zone would be replaced at once.

## Idle cost

Percent of one core, median node, on a busy 32-core machine. Figures in one row were taken side by side.

| Change | 3 nodes | 30 nodes |
| --- | --- | --- |
| Keep-alive checks of all links on one 200 ms grid | 4.3 to 3.2 | 2.6 to 1.8 |
| A node's own coordinators dial on demand | 3.5 to 2.8 | unchanged by design |
| Ticks on a grid of the wall clock too. Dropped: it would put the simulator's nodes in lockstep | 3.2 to 3.0 | 1.8 to 1.5 |

At 300 nodes the first change took the median from 2.5 to 1.65, and the control seats from 10-12 to 4-6. The cost is wake-ups more
than work. A profile of the three-node cluster is flat: a third scheduler, and the rest ticks and beats of 37 replicas.

That still missed 2%, so a second round counted context switches: 450 a second on each of three nodes, for about 60 things to do.

| Change, each on top of the last | 3 nodes | control seats of 300 |
| --- | --- | --- |
| Before | 2.6 to 3.0 | |
| Links read and write by raw system calls, which don't wake Go's monitor thread | 2.0 to 2.2 | |
| Keep-alives only when an answer is owed; relays pass reports on together | 2.1 to 2.2 | 2.4 to 2.9 |
| A resting node ticks only to beat, and its own pool no longer asks another node for the map four times a second | 1.5 to 1.7 | 2.3 to 2.5 |
| All nodes report on the second (side by side with the row above, which then gave 1.8 to 2.0) | | 1.6 to 1.8 |

On a busy machine `4d1645f` then read 1.5, 1.1, 0.9 and 0.8 for the median of 3, 12, 30 and 300 nodes, and the target seemed met. On an idle one, `02f3334` and `d70f173` in turn both read 1.9 to 2.4 for three nodes.
So the changes between them aren't the cause; probably a wake-up costs more on a core that was asleep.

The resting tick did nothing at first, because its test for a pending election was always true on a leader. An execution trace showed that, and the map requests.

## Bugs found

- **One death during a move stalled the shard.** The old holder was stopped if the other two had answered within 750 ms. Killing one of them at
  66 moments around a move flagged answers in 21; with a fresh round trip first, in none. A window of a few round trips remains.
- **A seat's holder deleted its replica.** A move was called off just after the seat changed hands, and a follower that hadn't applied
  that yet released the new holder. After one more fault the shard waited for it for good. Now only a leader releases.
- **A move ended before it began.** A node lost one seat of a shard and was at once sent another. Its last report still said that it served, so the map named it for a seat that it
  didn't hold, and callers left out the real holder. One more fault then flagged answers (`aging3` 7001186). Reports now carry the map's version.
- **A drain called off moves that had already arrived.** The map then named the old holder until the seat was handed back, and one fault in that moment flagged the shard
  for its whole length: about one fault in ten, for an outside checker that struck just after drains. A move to a running node is now finished, at the price of up to two needless copies.
- **A restarted node was ready too soon** if its seat was moving away, although nobody served that seat yet. Found by reading.
- **Forwarding built a full mesh.** An unconfirmed event is forwarded between any two shards. Under faults at 300 nodes, 43,000 links
  were logged as down, and a link that was down redialled for ever. Unused links between nodes now close within 4 s.
- **An export took 120 ms a shard**, 72 s for 600, waiting for two beats to prove each replica complete. It now asks for the proof.
- **The fault test ran out of its 20,000 open files** at 300 nodes. Forwarding was blamed, wrongly: a fifth of the rate changed little.
  Each `recompute` went to a random node, which then kept a connection to every replica. Sending them to one node was enough.

## What would break first at 1,000 nodes

On paper, but for the map's size and the planning time.

1. **Frames stop coalescing.** A coordinator with 200 µs of events at 100,000 a second has 20 events, or 300 parts, for 1,000 nodes. Nearly
   every part is then its own write, read and wake-up: 15 of each an event. It did break first, at 30 nodes, and [pacing](pacing.md) trades it for latency:
   the gap between flushes reaches its cap at 300. The slowest group of three then sets the rate, since seats aren't weighted by speed.
2. **Links of coordinators.** A lane links to every node. If all nodes take HTTP requests, each has 2,000 sockets, and so few calls for each
   that none share a frame. A few busy nodes should take them instead.
3. **Forwarding under overload.** Late confirmations turn one event into up to 20 offers between arbitrary nodes, each perhaps on a new link. It [broke at 300](overload.md#a-large-cluster).
4. **Whole maps.** A map is 28 KB at 300 nodes and 94 KB at 1,000, before features. Each version goes whole to every node and down every
   coordinator's link: 94 MB for each lane. Maps are made at most every 3 s there, but differences would be needed. The control
   shard's log also keeps every version.
5. **Fan-out from one node.** `status` and each departure ask all nodes within 2 s.

Planning is not among them: an idle round takes 1.1 ms at 300 nodes and 3.9 ms at 1,000. Nor is the limit of 4,095 shards, until 2,000 nodes.

## Measured with the first engine

In one run on one machine, with files in RAM and `velocity load --rate 10000`, a fourth node had its 27 seats 9 s after joining a young
cluster, and was removed in under 3 s. All 400,160 answers were right and `ok`, and the slowest took 37 ms.

Idle cost. Measured at commit `d70f173` with `velocity dev --nodes N --dir /dev/shm/c`, on a 32-core AMD EPYC machine that was otherwise idle,
over 8 s of each process's scheduler statistics. The files were in RAM, as one disk can't sync for 300 nodes.

| nodes | 3 | 12 | 30 | 300 |
| --- | --- | --- | --- | --- |
| the median node, in percent of a core | 1.9 to 2.4 | 1.8 | 1.6 to 1.8 | 1.1 to 1.2 |
| the busiest | 2.2 to 2.5 | 2.2 | 2.1 to 2.4 | 2.4 to 2.6 |

Ranges are over two or three runs, and the target of 2% was missed by up to 0.6 points.

The 300 nodes of `velocity dev` were ready in 2.9 to 3.3 s on the same machine, in three starts of `67b832f`. The fault test of 300 nodes kept every promise, in one run of that build,
with 30 nodes at a time killed, wiped, frozen or cut off. Its proxies peaked at 14,600 open files.
