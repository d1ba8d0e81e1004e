# Overload with many callers

**Superseded** by the replicas' own bounds, which [the architecture](../docs/architecture.md#overload) lists. The limit for each shard is gone.

**Problem.** Offered 120,000 events/s, 30 nodes served a third of their best. [A window of 2,048 calls](speed.md#overload) protects a cluster from one caller,
but the windows add up. Once an answer takes 250 ms, its confirmation is too late, replicas log the event whole and forward it, and that work makes the next answer later still.

It reproduced on one machine: 30 nodes on five cores, files in RAM, and eight generators that offered 100,000 a second for 20 s.

| design | served, by the second | at 15,000/s straight afterwards |
| --- | --- | --- |
| The window alone | 1,000 to 16,000 | 3,000 to 10,000 served |
| **A limit for each shard, cut while its answers are 60 ms late** | 31,000 to 72,000 | all ok |

The machine was shared, and the first row's run was slow even before the overload. With four generators both designs served 12,000 to 92,000, and only the recovery
differed: a p50 of 22 ms against 4.

| option | why not |
| --- | --- |
| Shrink the caller's window with the round trip | One slow group fills the window, and throttles calls that don't touch it |
| Nodes refuse sooner | The event is by then stored on its other shards, which must forward it |
| Drop a share of calls by the delay | A rate doesn't bound the queue while it adapts. A count of calls in flight does |
| Count timeouts as slow answers | A dead shard would then stop events from reaching their other shards |

## What went wrong on the way

- **The limit lapsed when it was needed.** It ignored parts that had met a refusal, to leave outages alone. But an overloaded shard's slowest replica steps aside and refuses
  everything. On 24 separate nodes, six runs at 480,000 offered, four of them with enlarged windows, fell from 257,000 served to 74,000. Counting every answer, the same six stayed at 229,000 to 299,000.
- **A shard that had refused got a whole batch after each pause.** Starting again from 16 calls cut a minute's `unknown` outcomes from 15,550 to 3,907, on three nodes.
- **Refusals were slow**, 400 ms at p99. The caller's queue emptied for a moment, and took the next half second for a burst. It now keeps shedding for a second.
- **Three nodes decayed from 110,000 to 36,000 in 80 s** with the limit in place. That was the node's doing: each key fetched from disk retried every waiting request, which took 36% of its CPU.
  Once that was fixed, the same run served 47,000 to 115,000, and latency was near normal after 2 s.

## The collapse after a while

Two minutes of overload on separate machines was worse than any of this. 30 nodes held about 80% of their peak but hadn't recovered 10 s later, and three nodes fell to
as little as 2,000 a second; they served 20,000 and 31,000 on average. In a repeat on three nodes, profiles showed 0.3 to 1.0 cores in use and nothing unusual,
while one node had 168,000 pending rows and another's stream was 47 s behind. The disks weren't measured.

It reproduced on one machine, and the metrics showed the cause. The fall began when the live views' memory was full. Recomputes run when a core is idle, which under overload is never,
so they had 13% of the CPU although everything waited for them. Shards stopped applying, pending rows passed 200,000, and late rows were forwarded.
By then even a hurried recompute [was paced](background-jobs.md).

Now a recompute keeps its core for a turn once that memory is 65% full. Three clusters side by side, each of three two-core nodes with 2 GiB, offered 174,000 events/s for 45 s; one run each:

| turn | served in the last 20 s, by the second | at 25,000/s straight afterwards |
| --- | --- | --- |
| none | 4,000 to 39,000 | 9,000 to 24,000 served, at a p99 of 0.2 to 1 s |
| 2 ms | 31,000 to 57,000 | all served, at 19 to 29 ms |
| **8 ms** | 38,000 to 67,000 | all served, at 8 to 13 ms |

With 30 million cards in nodes of 1 GiB, at 169,000 events/s, `ok` answers rose from 56% to 77%; one run each, on different hosts.

All three clusters served 80,000 to 100,000 in the first seconds, before they owed any recompute. Without overload, at 29,000/s with 512 MiB, each second's p99 was 7 to 24 ms without turns and 6 to 23 with them.

## Slow is not overloaded

The limit took any lasting delay for a queue. On starved cores the fault test's calls were refused within milliseconds, though they had 30 s, and in a test with 120 ms syncs, 88% of light traffic was.
Now, if answers stay slow at the least limit, up to 150 ms more counts as prompt, and a call with 10 s or more is limited only after the shard itself has refused.
A first attempt limited a call once answers took a 32nd of its timeout. On one core they did, and the same seed still failed.

## A large cluster

Once [callers no longer throttled themselves](pacing.md#the-caller-was-the-limit), 102 nodes served only 470,000 to 540,000 of 1.7 million a second. Every caller's window piled up on the slowest
group before the limit began. Its followers pushed up to 8 MB a second to their late leader. Events went unconfirmed, and each shard offered a few rows to every other, at a Raft round each.
Packets on all nodes doubled. A replica that had stepped aside was also sent calls again and again, since a wait of 32 ms was shorter than the gap between frames.

Each change is for clusters of over 16 nodes. Runs of 6 s on the same machines, in thousands served:

| each on top of the last | of 1,071 offered | of 1,734 |
| --- | --- | --- |
| as it was, twice | 665; 721 | 465; 540 |
| followers push only after 330 ms | 708 | 459 |
| rows wait 500 ms for confirmations, and those 100 ms for a frame | 858 | 540 |
| 2 s between rounds of delivery | 906 | 618 |
| the limit begins after 100 ms of answers that are 40 ms late, and falls to 8 calls | 984 | 755 |

Staggering the followers' pushes made no clear difference to throughput. It was kept because the runs with it mostly had fewer `no_majority` answers.

**At 300 nodes that wasn't enough.** They served 1.5 million a second, and at 1.95 million fell within 10 s to a third of that, and then lower. Packets tripled.
By arithmetic, 600 shards that each make an offer to every other every 2 s are 600 offers a second on a node; offers weren't counted there. A leader now rests 50 ms for each offer that it has made.
With that and a longer gap the cluster held 900,000. The price is that after a storm, an `unknown` event can take minutes to reach all its keys.
Up to 10% of events still timed out, probably on groups that had gone silent, which the limit leaves alone. That is the next thing to look at.

**The tight limit refused light traffic.** A caller with 3,300 events a second sees 27 answers a second from a shard of 600, so two slow ones were enough, and the least limit was 2.
It now applies only while the caller has three calls in flight for each shard.

The sag of three nodes wasn't cured. Over 70 s, `279d723`'s parent served 39,000 and 37,000, and `d70f173` 40,000 and 30,000 on the same machines.
At `b219359`, other machines had served 35,000 over 90 s and 33,000 over 150 s.

## A backfill that filled every replica at once

One simulator seed in 102,400 declined live writes as `overloaded` with no node faulty. Shedding was the first suspect, but no replica was shedding.
A leader had taken three passes of a backfill in one step: 43,078 bytes, where a stream might lag by 43,690. It asked only whether the replicas were
nearly full already. It counted neither the step nor the entries that waited to be applied, and the sizes of a pass and of a step ignored memory.

Now the leader counts both against the room that is left, and imports and backfills are cut into offers of 1/96 of a replica's memory, or 256 KiB if that is less.
So bulk passes the mark of 1/12 by one offer at most, and writes are declined only at 1/8. The offers are cut where they are made: a leader that cut them
would have to track each part through a change of leader. A follower whose stream is slower than its leader's still holds bulk back only by its beats.

Small offers had a price: with 11 to 16 KB for a replica, up to 1,020 waited at a leader that took 10 to 45 a second, so they timed out and were sent again, and one seed's backfill didn't end in 45 s.
A backfill's leader now keeps at most 12 open for each shard, which is as many as its passes make when memory is ample; that seed passed with each bound tried, from 2 to 24.
Imports have no such bound, since their offers may wait ten times as long.
