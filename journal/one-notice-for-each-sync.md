# One notice for each sync

**Problem.** A replica sent each peer a notice in every round of its loop that had held a frame. With 1,000 HTTPS callers at the peak that was 20,000 notices a second, and a third of a loop that was 82% busy.
Each costs a system call for each peer, and another at that peer. A write's answer waits for two syncs in any case, so most notices arrived long before anything needed them.

| option | outcome |
| --- | --- |
| A fixed gap between notices | Not built. It would add to the latency whenever the disk is quicker than the gap |
| Send the notice when the sync ends, with SYNCED | Not built. The peer's cover would then come one hop after the second sync, which puts that hop into every answer |
| **Send it when the sync begins** | Chosen. Writes that arrive during one sync share the next, and its notice. A lone write's notice still leaves at once |

A read waits for no sync, so its notice leaves at once, with any writes that were waiting. So does the patrol's, every millisecond while an answer is owed. That bounds what a slow disk can hold back.

## What it gains

In a prototype the loop fell from 82% busy to 55%, and from 91% to 82% at 500,000 events/s. Switched on and off within one noisy HTTPS run, it took the p99 from 7.9 ms to 6.7. With a steady stand-in for the sync it gave only headroom.

The change itself was timed in turn with the commit before, three times each, for 20 s on the `deep` state with TLS. A star marks a starved host.

| case | µs of a node's CPU an event, before | after | p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| one Go client, 169,000/s | 14.5*, 12.4, 13.4 | 12.0, 11.2, 13.1 | 9.5*, 1.67, 1.86 | 5.9, 1.56, 7.5 |
| 1,000 HTTPS callers, 169,000/s | 29.1*, 28.1*, 28.3* | 27.2*, 25.6*, 28.6* | 573*, 2.2*, 70* | 350*, 279*, 58* |
| four Go clients, 330,000/s | 15.0*, 14.5, 14.6* | 13.5, 14.3*, 13.9 | 40*, 14.9, 47* | 4.2, 39*, 4.5 |

The median CPU is 4 to 10% lower. Only at 330,000/s are the two ranges apart, and there the calm runs' p99 fell from 14.9 to about 4.4.
The HTTPS latencies say nothing: the disk's own floor was 5 to 7 ms in five of those runs. One Go client's three high figures each have one stall of about 30 ms, which both builds had.

## A test that it failed

`sim.ADeadCallersEventHoldsUpNoOtherWrites` then failed at one of its four loads, on its one seed. The first guess was that later notices kept records in RAM for longer. On 60 seeds that load failed 6 times with the change and once without, which seemed to agree.
On 240 more it was 8 and 7. It also fails with no dead caller, on 1 or 2 seeds of 60. At that load four entries fill a shard's budget, and a late commit brings them together.

So the load now runs on twelve seeds, and may fail on three. The bug that it was written for is a planted flaw, and fails all twelve.
