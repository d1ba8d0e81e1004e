# Pacing frames

**Problem.** 84 separate nodes served no more than 30, and p99 was 4 to 6 times the floor's. An event is 15 parts, and with a flush every 150 µs
nearly each had its own frame, reply, sync and confirmation. A node's machine was about as busy at 245 events/s as at 1,000.

A caller's frames a second are its links times its flushes, so only fewer flushes keep that flat as nodes are added.

| option | verdict |
| --- | --- |
| A gap in proportion to the frames of a flush | Works, but the right cost of a frame is 15 µs on loopback and 200 µs through a tunnel. Kept as the lower bound |
| **A gap that is a share of the median round trip, growing with the root of the frames** | Chosen. Too many frames lengthen the round trip, which lengthens the gap. Three nodes on loopback stay at 150 to 300 µs |
| One frame in flight on each link, not built | It settles only once the machines are saturated, as the floor does |
| Ask two replicas and hedge the third, not built | Once every link gets a frame in every flush it saves no packet, and the follower would lack the rows |
| One lane for a large cluster, and another for each 30,000 calls a second | Kept. Lanes multiply links and their acknowledgements |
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

**What limits it now.** At 78 nodes, no setting moved saturation far: 506,000 as built, and 522,000 to 567,000 with a window two or four times as large, batches four times as
large, a double gap, or one lane. With equal load, nodes' machines were between 0.76 and 1.56 cores busy, and the busiest also lost up to 0.19 to their hosts.
A sixth of all events touch any given group, so the slowest groups probably set the rate. That wasn't confirmed on equal machines.
