# Pacing frames

**Superseded** by [the second engine's speed](second-engine-speed.md): calls now leave at a fixed gap.

**Problem.** 84 separate nodes served no more than 30, and p99 was 4 to 6 times the floor's. An event is 15 parts, and with a flush every 150 µs
nearly each had its own frame, reply, sync and confirmation. A node's machine was about as busy at 245 events/s as at 1,000.

A caller's frames a second are its links times its flushes, so only fewer flushes keep that flat as nodes are added.

| option | verdict |
| --- | --- |
| A gap in proportion to the frames of a flush | Works, but the right cost of a frame is 15 µs on loopback and 200 µs through a tunnel. Kept as the lower bound |
| **A gap that is a share of the median round trip, growing with the root of the frames** | Chosen. Too many frames lengthen the round trip, which lengthens the gap. Three nodes on loopback stay at 150 to 300 µs |
| One frame in flight on each link, not built | It settles only once the machines are saturated, as the floor does |
| Ask two replicas and hedge the third, not built | Once every link gets a frame in every flush it saves no packet, and the follower would lack the rows |
| One lane for a large cluster, and another for each 30,000 calls a second | Kept, now at 40,000. Lanes multiply links and their acknowledgements |
| Confirmations wait 60 ms for a frame, not 15 | Kept. They were sent alone whenever any timer fired |
| Fewer Raft messages, not built | About 500 writes a second on a node, whatever the cluster's size. It is the next thing to cut, but doesn't affect scaling |

On 24 separate nodes of 2 cores, with four generators and 36,000 events/s, one run of 6 s each:

| gap | p50 ms | p99 ms | a node's machine, in cores |
| --- | --- | --- | --- |
| the floor, which has none | 8.3 | 20.1 | |
| **an eighth of the round trip, times the root of the frames** | 5.1 | 8.9 | 1.04 |
| a quarter | 5.6 | 9.5 | 0.84 |
| 200 µs a frame | 6.1 | 9.9 | 0.81 |
| 400 µs | 9.3 | 15.0 | 0.67 |
| 800 µs | 14.9 | 25.0 | 0.52 |

The optimum is flat. The eighth was kept because the same constant sets the gap on three nodes.

**A wrong guess.** We expected the 5 ms retransmission timeout to fire on sparse links, before the delayed acknowledgement. There were no retransmissions, with or without it.

**What seemed to limit it.** At 78 nodes, no setting moved saturation far: 506,000 as built, and 522,000 to 567,000 with a window two or four times as large, batches four times as
large, a double gap, or one lane. With equal load, nodes' machines were between 0.76 and 1.56 cores busy, and the busiest also lost up to 0.19 to their hosts.
A sixth of all events touch any given group, so the slowest groups probably set the rate. That wasn't confirmed on equal machines.

## The caller was the limit

At 102 nodes, throughput a node was 59% to 69% of that at 30. Counters in the generators showed that they refused a third of their calls with **half of their window empty**.
Once a backlog was larger than the window's room, a caller sent one batch a gap and shed the rest. The gap grows with the cluster, so the largest lost most.
That is why no single setting had moved saturation. The slowest groups, which we had blamed, came second.

Ok answers a second for each of 102 nodes, in runs of 6 s. Rows come from different machines, whose noise is about a tenth.

| caller, each on top of the last | at 9,000 to 10,500 offered | at 17,000 |
| --- | --- | --- |
| as it was | 6,000 | 5,400 |
| batches three times as large, on one lane | 5,800, on cold machines | 6,800 |
| a backlog leaves as fast as the window allows (`279d723`) | 8,900 | 7,200 |
| a trailing follower is left out (`38fcad7`) | 8,800 to 9,800 | 7,600 to 9,300 |
| two lanes, and a window of three batches | 6,500 to 7,100 | 4,600 to 5,300 |
| [tighter limits, and more patient replicas](overload.md#a-large-cluster) | 8,300 to 9,200 | 7,500 |
| **a window of two batches** | 9,500 | 8,300 |

One lane held slow generators to 45,000 to 58,000 calls a second, with five of their eight cores idle. That had been shielding the nodes.

| also tried | result |
| --- | --- |
| Leave out a trailing leader too | 7,400 against 8,800, since both followers then push it every row. So replies now say who leads. With staggered pushes it was no better either |
| Send a node only the fields that its shards need, not built | Any replica must be able to forward the whole event |
| **The usual retransmission timeout past 16 nodes** | The "wrong guess" above was half right. We saw fewer packets without the short one: 2,070 a second on each of 30 nodes against 2,440, and 395,000 served against 345,000 and 359,000. Probably it also hurries acknowledgements |
| **A longest gap of 100 ms past 16 nodes** | At 300 nodes, 50 ms meant 1,000 frames a second on each, and machines 1.22 cores busy at 5,000 events/s. It was tried only together with the bound on forwarding: the peak rose by a sixth, but the first run had 89% ok against 99.9%. Whether the gap or idle tunnels caused that is unknown |

Three nodes at 16,500 events/s, eight interleaved runs each: the median p50 and p99 were 5.4 and 17.0 ms before these changes, 5.9 and 17.6 at `38fcad7`, and 5.5 and 18.4 at `d70f173`.
Runs of one build differed by more than that. In two other pairs, `d70f173` had a p99 of 25 and 123 ms against 20 and 18; the 123 is unexplained.
