# Past capacity, on many machines

These questions were written before the machines were borrowed. One machine can't answer them: its nodes share cores and one disk, its power can't be cut, and 18 busy nodes starve the generator.

1. Do more than 16 nodes, past their capacity, keep the promises through power losses, cuts between zones and a lost zone? Do they then recover by themselves? Gateways and doors begin only above 16 nodes, so this needs 18, of two cores each so that three generators can fill them.
2. Can 102 nodes answer all of a load `ok`? [Release 0.6 never did](scaling.md#30-nodes-and-102), and the links and the handling of overload have changed since. It needs 102 nodes of two cores, and twelve generators.

Both runs had the build `c0a09d4e`, TLS and three zones, on virtual machines whose hosts withheld up to a quarter of their cores. They took 66 core-hours.

## 18 nodes: the promises held, and the cluster recovered by itself

The nodes had the fault test's 21 features. Two busy Go clients and 300 quiet ones offered 434,000 events a second for 185 s, and then 70,000 for 170 s.
Afterwards the same callers got 99.3% of 154,000 a second `ok`, and 95% of 184,000. So the overload was 2.8 times capacity.
Beside them, `fault-test record` sent 400 requests a second through every way in. A power loss dropped unsynced writes, and we deleted the witnesses as a reboot would.

| from second | what happened | `ok` answers a second, in stretches of 5 s |
| --- | --- | --- |
| 5 | only the overload | 113,000 to 147,000 |
| 25 | one node lost power, and started 4 s later | 130,000 to 141,000 |
| 50 | two zones were cut from each other, for 15 s | 84,000 to 101,000 |
| 75 | all 18 lost power, and started 4 s later | almost none for 20 s, and 83,000 after 30 s |
| 120 | one zone was cut from all others, for 12 s | 85,000 to 113,000 |
| 160 | another zone lost power, and started 20 s later with empty disks | 63,000 to 116,000 |
| 190 | the load fell to 70,000 | 44,000 to 65,000 |
| 220 | nothing more | all but 0.04% |

All 13 checks that the record could exercise passed, over 90,514 stored writes and 4.1 million `ok` values. The audit of every replica found no difference. The generators checked 9 million more answers, and none was wrong.

**What fell short.**

- The last fault came 28 s after the cut had ended, and half of the shards had yet to catch up under the overload. Two of six were then unavailable for 30 to 45 s. One stayed so for over 10 s after the load had fallen. That fits [a replica that can't stand in while it catches up](bugs/0.6-core-5-rebooted-replica-does-not-store-while-it-catches-up.md), but we didn't trace it.
- The two busy clients offered the same load, and one got 4% `ok` where the other got 30%. The first also failed to keep its schedule, so its machine may have been the slower one.

## 102 nodes: all `ok` at 108,000 a second, and not at 156,000

The cluster had the reference features and began empty. About 1,000 quiet Go clients on 12 generators had a timeout of 1 s. The runs followed each other, and the figures are of the last 30 s of 60.

| offered a second | `ok` a second | not `ok` | a median second's p99, ms |
| --- | --- | --- | --- |
| 60,000 | 59,984 | 23 requests | 258 |
| **108,000** | **108,161** | **none** | 261 |
| 156,000 | 106,530 | 32% | timeouts |
| 225,000 | 100,734 | 55% | timeouts |

No checked answer was wrong, of 24 million. No run was all `ok` from its first second: the best lacked 0.03%. The run at 156,000 had about 98% for its first half minute, and then many shards' replicas stepped aside for lack of CPU.

Release 0.6 reached 155,600 and 202,000 on other machines, whose processors may differ by a factor of two. **We didn't run it on these, so a regression isn't ruled out.**
The comparison with 30 nodes was lost to a mistake of ours. We started them on the same machines while the larger cluster's nodes were being killed. One of those probably called a new node, since `init` waited in vain for another cluster's data.
So the target of 2.6 times stays missed.

## The two releases in turn

That left a third question, written before the machines were borrowed again. On the same 102 machines, does this build serve less than 0.6 at 156,000 a second? And what do 30 of them serve?

It served less. So a fourth question was written before they were borrowed once more: which change did that? Thirty nodes show no difference, so it needs the 102.
