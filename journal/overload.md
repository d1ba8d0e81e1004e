# Overload with many callers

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
as little as 2,000 a second; [scaling](../docs/scaling.md#overload) has the figures. In a repeat on three nodes, profiles showed 0.3 to 1.0 cores in use and nothing unusual,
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
