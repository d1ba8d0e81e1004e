# A node's death and return

**Partly superseded** by [cover](cover.md), which has no lists to grow. The pacing of a catch-up stands, and the figures are the first engine's.

**Problem.** Two of three replicas answer, so a third should cost nothing by leaving or coming back. It did: at 104,000 events/s the worst
one-second p99 was 14 ms when a node was paused, 90 ms when it resumed, and 16 ms while it caught up from an empty disk. On
[separate machines](separate-machines.md) with a slow network, a catch-up cut ok answers to 1%.

## The collapse on a slow network

Reproduced in a network namespace with the loopback interface limited to 200 Mbit/s (`tc qdisc add dev lo root tbf`): three nodes of two cores,
300,000 cards, and 8,800 events/s with attacks, which take about 125 Mbit/s. One node was killed and came back empty.

| leaders send old entries | p99 in the catch-up | ok answers | ready after |
| --- | --- | --- | --- |
| 512 KiB in flight for each shard; two runs | 22 to 140 ms, then every call timed out | 55% and 93% of the run, and 0% and 7% of its last second | not by the run's end |
| one message at a time for the node, with a rest as long as it took (`36a2a1b`); three runs, two of them at `5922fe5` | 16 to 44 ms | all | 7.8, 7.8 and 7.9 s |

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

| the node is | at `d7a1bf4` | at `a945817`, after `a5fda44` |
| --- | --- | --- |
| (before any fault) | 3.8, 3.2, 5.1 | **refusals**, 3.9, 2.8 |
| paused | 18.6, 15.7, 7.2 | **refusals**, 19.3, 9.9 |
| resumed | 6.0, 7.2, 6.9 | **refusals**, 7.4, 11.2 |
| killed, leading no shard | 5.1, 4.9, 6.0 | 4.9, 5.8, 8.6 |
| back, with an empty disk | 12.0, 10.8, 9.2 | 22.1, 9.2, 9.3 |
| cut off | **timeouts**, 13.8, 10.7 | 19.1, 21.9, 17.7 |
| reconnected | 25.1, 4.4, 7.6 | 11.4, 4.7, 9.5 |
| killed, leading about half the shards | not run | 12.5, 44.3, 57.1 |
| dead, with one packet in 1,024 lost | 9.4, 4.6, 4.4 | 16.6, 5.1, 5.8 |
| restarted | **timeouts**, 13.4, 9.8 | 12.7, 14.5, 11.1 |

Both bad runs were the first on a fresh host, whose cores were held up for 4.6 and 23 s, against 0.3 to 1.9 s in the others. In the second, calls were refused as
`overloaded` before any fault, and 97.5% were ok. In the last five runs every answer was `ok`, and the longest gap between answers was 8, 10, 10, 17 and 41 ms.

Packet loss needed no change. The 200 ms stall was expected, but links [already lower that timeout](links.md), and the slowest request under loss took 68 ms.

## Still missed

The target is 4 ms. **Spreading the election's backlog (`a5fda44`) gained nothing that these runs show**, and a cut-off was slower after it, though much else changed in between.
So that guess at the cause was wrong, or not the whole of it. What remains is one stall of about 25 ms when a node that leads a third of the shards goes silent, and about 50 ms with half.
One part is memory: while a shard has no leader its ring of pending rows doubles several times under the replica's lock, into fresh pages, and
every such shard on both survivors does so at the same moment. Timed once, at 100,000/s on a busy machine, four rings grew within 30 ms of each other, for 0.8 to 10.8 ms each.
Growing them in chunks wasn't built.

A node that returns isn't given back any leads, so the other two do its share of the ordering, and the next failure leaves more shards without a leader.
