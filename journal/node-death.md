# A node's death and return

**Problem.** Two of three replicas answer, so a third should cost nothing by leaving or coming back. It did: at 104,000 events/s the worst
one-second p99 was 14 ms when a node was paused, 90 ms when it resumed, and 16 ms while it caught up from an empty disk. On
[separate machines](separate-machines.md) with a slow network, a catch-up cut ok answers to 1%.

## The collapse on a slow network

Reproduced in a network namespace with the loopback interface limited to 200 Mbit/s (`tc qdisc add dev lo root tbf`): three nodes of two cores,
300,000 cards, and 8,800 events/s with attacks, which take about 125 Mbit/s. One node was killed and came back empty.

| leaders send old entries | p99 in the catch-up | ok answers | ready after |
| --- | --- | --- | --- |
| 512 KiB in flight for each shard; two runs | 22 to 140 ms, then every call timed out | 55% and 93% of the run, and 0% and 7% of its last second | not by the run's end |
| one message at a time for the node, with a rest as long as it took (`36a2a1b`); three runs | 16 to 44 ms | all | 7.8, 7.8 and 7.9 s |

Bytes counted on each connection showed the spiral: the catch-up filled the queue, and then the traffic between the two healthy nodes and the size
of their replies both doubled. That fits confirmations coming too late, so that events were forwarded, and lists growing with the log's lag.

A fixed rate was rejected, since no one figure suits both a slow link and a fast one. A rest in proportion to the delay needs no setting, but alone it
could leave a node behind for good, so each message also carries 1.5 times what its shard has logged since the last. The delay is taken from a heartbeat behind the
message, because its own acknowledgement waits for the receiver's disk and memory, and one full shard would hold up the rest. On that link the
catch-up still takes all the spare room; what changed is that the queue is bounded.

## Other causes

These were found by reading, and changed together. The development machine was too busy to tell them apart, so none has a figure of its own.

| cause | change |
| --- | --- |
| A replica far behind answered with long lists that fitted nobody's, so coordinators settled. It also pushed rows that the log already had | It declines requests while the others serve (`d9578d6`) |
| After an election, requests applied the backlog themselves, beside a job for each shard that kept its core | Those jobs give way every 0.5 ms, and requests help only with a backlog that lasts (`d9578d6`) |
| A new leader ordered its whole backlog in one batch, while its follower pushed the same rows | It takes a few batches, and the follower waits (`a5fda44`) |
| A leader read and sent 512 KiB for each shard, twice a second, to a member that was dead | Only a member that answers is sent old entries (`36a2a1b`) |
| A caller resent each call slower than 4 ms to the node that was catching up | It waits 32 ms while the other two may yet answer (`a5fda44`) |
| A shard whose election had failed waited a second for the next | 250 ms if rows wait, and a replica far behind doesn't stand (`87c6bdb`) |

## Measured

`bench death` and `bench network` on a quiet 32-core host, 18 cores for the servers: 165,000 events/s with attacks, 300,000 cards, 20 s a run.
Worst one-second p99 in ms, for each of three runs:

| the node is | at `d7a1bf4` |
| --- | --- |
| (before any fault) | 3.8, 3.2, 5.1 |
| paused | 18.6, 15.7, 7.2 |
| resumed | 6.0, 7.2, 6.9 |
| back, with an empty disk | 12.0, 10.8, 9.2 |
| cut off | **timeouts**, 13.8, 10.7 |
| reconnected | 25.1, 4.4, 7.6 |
| dead, with one packet in 1,024 lost | 9.4, 4.6, 4.4 |
| restarted | **timeouts**, 13.4, 9.8 |

The run with timeouts was the host's first, in which the generator itself ran up to 250 ms late and the cores were held up for 4.6 s, against 0.5 s in the others.
Whether that was the whole cause isn't known.

Packet loss needed no change. The 200 ms stall was expected, but links [already lower that timeout](links.md), and the slowest request under loss took 46 ms.
