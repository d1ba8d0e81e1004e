# Faults and scale on separate machines

Killing a process loses no unsynced write, so only a power cut tests a sync. These runs used separate virtual machines of 2 cores,
about 2 ms apart, where a power cut drops what wasn't synced.

## Faults

Three clusters of three nodes, with TLS, took the same faults at the same moments. Each had its own client machine, which ran
`fault-test record` at 600 requests a second and `load` at 1,000.

- **Plain** kept its witness through power cuts. The other two lost it, as in a real reboot.
- **Moving** had a fourth node, drained and undrained throughout.
- **Backfilling** kept changing three features. Each change added a label that is never sent to a `where` list, so the product
  counts afresh while the checker's rules stay true, and backfilled values are judged like any others.

| round | commit | faults | writes stored | result |
| --- | --- | --- | --- | --- |
| 150 s | `75101ae` | partitions (one node, one way, three sides), 5% loss everywhere, a pause, a power cut of one node, a wiped node, a full disk, a clock a year ahead and behind, three power cuts of all nodes | 177,835 | all 13 exercised checks pass in each |
| 85 s | `ebb5d28` | the kinds that harm one node, always the same node, with 20% loss. Plain and moving had `--faulty` | 113,729 | the 13 pass. `available` passes in plain, and **fails in moving** |
| 30 s | `ebb5d28` | two power cuts of all nodes | 34,568 | the 13 pass |

All nine audits were clean, and `load` found no wrong answer. `minority` and `ready` can't be exercised this way. With a clock a year
off, TLS also rejects certificates on new links, so only links that were already open met the clock checks.

## Found

The first two were later reproduced on one machine and fixed there: see [handing over a seat](handover.md) and [a node's death and return](node-death.md).

- **A reboot during a drain flagged answers.** 125 of 65,049 requests that had to succeed were `unknown` or `stale`. The five that the
  checker printed ended together, about 4 s after the node restarted, having waited up to 1.7 s. It may be the known window in which a moving
  seat is out of service, met while the rebooted replica had yet to rejoin. That wasn't confirmed.
- **Catching up can collapse a loaded cluster.** At `75101ae`, three nodes at 9,800 requests a second with attacks served nearly everything in
  the last seconds that one was dead. Once it was back, ok answers fell to 1%, mostly `overloaded`, until the load stopped 13 s later.
  On loopback, three nodes of 2 cores at 18,800 a second stayed all ok through the return of an emptied node, so the cause is unknown.
- **Overload lowers throughput**, to a third of the best at 30 nodes, and left backlogs on three of 28 groups at 84 nodes.

## Power cuts again

Since those rounds, the write-ahead log is written before a frame is served, and handovers have changed. So an independent checker ran `b219359` on four nodes of 2 cores
with TLS, under `fault-test record` at 600 requests a second and `load` at 1,000. Each round ran once, for 100 s.

| faults | writes stored | result |
| --- | --- | --- |
| One node, named in `--faulty`, was rebooted four times while seats moved, three of them during a drain, and cut off from the other nodes once | 47,294 | All 14 exercised checks pass, **`available` too**, over 82,904 requests. All of `load`'s 100,004 answers were ok |
| Two power cuts of one node, three of all nodes (two lost the witnesses, one of those during a drain), and a split into two and two. Three features were changed and backfilled 11 times meanwhile | 41,765 | All 13 exercised checks pass. Two more changes failed at once, since their node was down |

Both audits were clean, over 716,118 and 1,624,563 buckets, and `load` found no wrong answer. Wiped or full disks, packet loss and clocks weren't repeated.
Three of the nodes then took [lasting overload](overload.md#a-large-cluster), without TLS.

## Scale

Current figures are in [scaling](first-engine-scaling.md). The first attempt, at `75101ae`, served 21,800 a second on 3 nodes, 46,600 on 30 and 41,100 on 84, with a p99
4 to 6 times the floor's. [Placement](placement.md#what-would-break-first-at-1000-nodes) had predicted that frames would stop coalescing, and system calls were 42% of a node's profile at 30 nodes.
[Pacing](pacing.md) and [limits for each shard](overload.md) followed. The nodes got faster over the same time, and the machines were others, so the gain isn't all theirs.

At `57d79f5`, saturation was 74,000 and 48,500 on 3 nodes, 344,000 and 339,000 on 30, and 543,000 on 78: the same 6,960 a node as later on 102.
Requests for 300 machines were refused then. At `4da97c5`, it was 45,000 to 53,000 on 3 nodes, 304,000 to 352,000 on 30, and 710,000 on 102.
78 nodes at `4d1645f` held the full data set. They answered all of 168,800 events/s through the loss of a zone, and 96% of 503,800. An emptied node of 4.5 GiB was ready after 161 s.
Those runs divided ok answers by the time until the last one came; the current ones divide by the time that load was offered, which gives up to a seventh more where a call timed out.

The full data set then ran on 300. The fault test's recorder had exported a whole cluster to find its own events, which would have taken far longer than its patience of 2 minutes.
With `export --id-prefix` the replicas do the selecting, and its two exports of the log and final reads took 32 s.

One ladder on 102 nodes was void. A node started while the previous cluster still ran, was told that it was no member, and exited. Its two partners couldn't found their shards,
so 14% of answers were `catching_up`, and the cluster saturated at 391,000.
