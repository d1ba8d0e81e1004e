# Keeping a spare

**Problem.** If a second node failed while the first caught up, writes were [refused for seconds](bugs/0.4-B20-second-fault-during-a-catch-up.md).

Three nodes of three cores took 70,000 events/s from one Go client, with their files in RAM. One was killed for 20 s, and another 1.4 s after its start.
The first ended its skim at once, as it had to count the new writes. It applied nothing for the next 5 s, and then less than came. So the log committed nothing for the 13 s that we watched, and 378,000 writes were refused.

## A replica that only stores

A replica that is behind gets no cover, since a peer's notices name entries that it lacks. So all that counting bought only stale values. The shard needs its SYNCED and its notices, and neither takes any counts.

| option | outcome |
| --- | --- |
| Store and list throughout a catch-up, so that a second fault costs nothing | Not built. A catch-up can last hours, and the writes would be held for all of it |
| Let the log run ahead of the applied entries, on disk, so that commits go on | Not built. Raft applies from memory, so it needs a second way to apply. It would lift the limit below |
| **Store and list without counting, while it is both behind and needed** | Chosen. A held write that isn't counted existed already, after a restart. No message changes |

The replica measures its lag against the one peer that is left, and leaves the values to it only if that says it gives some. Release 0.5 doesn't say, so this waits for version 3.
Once behind, it ignores that word. The peer gives no values precisely because it waits for this replica's notices, and ending the skim for that would bring the outage back.

| single runs | refused | longest time without an `ok` | commits go on after |
| --- | --- | --- | --- |
| before; a follower dies | 377,668, over all 13 s | 2.6 s | not in 13 s |
| stores only, and counts what is left in one go; a follower dies | 19,810: half at the fault, and half when it was level | 0.26 s | 2.3 s |
| **and counts what is left 64 KiB a tick**; the leader dies | 6,755, all at the fault | 0.29 s | 3.4 s |
| the final build, with four cores on the returning node; a follower dies | none | 0.36 s | it was ready 3.3 s later |

What remains is the 225 ms in which a silent peer is still relied on.

**The limit.** Until the replica's log is level, both survivors hold every new write. That was up to 230,000 rows here. A skim now leaves half of the budget to them.

## Two replicas aside

One run at 800,000 events a second had [no `ok` answer for 641 ms](timing-0.6.md#short-timeouts), and flagged 42,000 as `catching_up`. So many in that time need quick declines from two replicas: in a stall, calls would have kept their places in the window.

A replica that had stepped aside still counted, for its peers, as one that takes writes. That seemed safe, since only the last of three steps aside. But one that skims stays aside after it has reached the log.
If the second then fell half a second behind, it stepped aside too, and both declined every frame until one was back. The simulator shows that in `TestTwoReplicasThatHaveSteppedAsideStillStore`.

| option | outcome |
| --- | --- |
| A peer that gives no values doesn't count | Built first, since beats say that already. A peer that only waits for a notice says it too, and a test found a laggard taking requests for no reason |
| The second doesn't step aside | Not built. Two nodes that return together both need to skim |
| **A beat says that its sender is aside, and such a peer doesn't count** | Chosen. Both then find themselves needed, and store without counting. Whom a replica measures its lag against is unchanged |

If the third replica leaves keys to the other two, those keys still wait until it has taken them on.

**It isn't shown that this caused that run's gap.** We have no logs of it, and a repeat of 25 s without the fix had no such flag, and no gap over 27 ms.

## A node that was never ready

On a quiet machine, a node with 10 million cards was away for 25 s at the peak. It wasn't ready until the load had ended, 24 s after its start.
We sampled smaller nodes once a second, and found three causes. All figures are single runs, with files in RAM.

| found | change |
| --- | --- |
| The regular keys had [a head start of 2 s](skimming.md), which suits a young node. A deep one needs far longer. Once rows came, loading fell from 900,000 keys a second to 180,000, every busy key was read on its own, and the lag grew by 0.3 s a second | The skim goes on while they load. The newer runs are then added to the loaded records |
| A skim left 19 runs. Asking their filters, and reading them, was over half of the workers' time. They gained only a fifth on the log, while the recompute took 0.7 cores | A skim's runs are merged at once, which leaves about ten. The recompute waits until the replica is level |
| Under overload a leader's turns are slow, so it sent little more than the 1.5 times the log's growth that it guarantees. The member's cores were a third idle | A leader whose cores are full guarantees four times |

| also considered | why not |
| --- | --- |
| A longer head start | The request path must make up for it, at a fifth faster than the log. Or the replica skims again, and drops the keys that it has just loaded |
| Read the changed keys again from all runs | That is a pass over the base, or millions of random reads. Adding needs only the newer runs |
| Load the keys from the skim's start | The cores are nearly full then, and keys that became regular in the absence would be left out |
| Report ready once the log is level, since the replica can store by then | A rolling restart could then leave only cold replicas |
| Load single events and members too, so that no filter is asked | It would help only a node whose whole state fits in RAM |

**What had to hold.** Before each pass, every resident record must be the sum of the same runs. So the records that are out of date go first, and no merge crosses the start of a pass.
A correction puts in a record that has later rows, and a recompute can join runs. Either ends the refreshing, and the skim then drops the changed records as before. So does a request.

| away for 20 s | before | after |
| --- | --- | --- |
| 3 million cards, four cores, 75,000/s; steal 2.1 and 1.7 | reached the log after 17 s, and was 3.6 s behind again at 25 | reached it after 12 s, and stayed level; 10.6 million keys were loaded at 21 |
| the same at 60,000/s; no steal | | ready after 13.2 s: 5 of skimming, 6 of loading and 2 to end |
| young, four cores, 70,000/s; no steal | ready after 2.8 s | 2.9 s |
| young, two cores, offered 130,000/s | reached the log after 22 s, and was still 2 s behind at 38 | ready after 19.5 s |

The last row's two runs stored 75,000 and 63,000 events a second, since the second's generator fell behind. With only the second and third changes above, a like run on a starved host was ready after 28 s.

**Seven seconds is out of reach for a deep node.** It loads about 2 million keys a second on four cores, and much of that is the first touch of their memory.

A later profile looked for one cause, on a node of four cores with 5 million cards, which had been away for 20 s of an offered 54,000 events a second. The generator had one core, and fell behind.
The node was ready after 7.4 s, on about 2.7 cores. Of its samples in 14 s, scanning for regular keys had 14%, putting them in the tables 15%, and touching memory ahead 9%. No part is large enough to halve the time, so nothing was changed.
