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

Release 0.6 reached 155,600 and 202,000 on other machines, whose processors may differ by a factor of two. [Later runs](#the-two-releases-in-turn) on one set of machines showed that this build did serve less.
The comparison with 30 nodes was lost to a mistake of ours. We started them on the same machines while the larger cluster's nodes were being killed. One of those probably called a new node, since `init` waited in vain for another cluster's data.
So the target of 2.6 times stays missed.

## The two releases in turn

That left a third question, written before the machines were borrowed again. On the same 102 machines, does this build serve less than 0.6 at 156,000 a second? And what do 30 of them serve?

Each run had a new cluster, and its own release's generator. The figures are of the last 30 s of 60. This 0.6 was built without its profile.

| nodes | offered a second | `ok` a second with `c0a09d4e` | with 0.6 |
| --- | --- | --- | --- |
| 102 | 156,000 | 103,500; 103,000 | 143,800; 147,600 |
| 30 | 90,000 | 89,800 | 90,000 |

**So it was a regression.** Nearly all the rest was refused as `overloaded`.

## Which change

A fourth question was written before the machines were borrowed once more: which change did that? Thirty nodes show no difference, so it needed the 102. It took about 165 core-hours.

**The nodes had changed, and not the client.** With 0.6's generator, `c0a09d4e` still answered only 76% of 30 s `ok`, where 0.6 had 83% and 90%. All later runs had that generator.

**This load is at the edge of these machines.** Of a machine's two cores, its host withheld 0.45, the node used 0.55, and about 0.1 was idle. We take most of the rest for its tunnel.
A replica warns its callers once [its log and its loop are both late](../internal/replica/serve/strain.go), and they then halve their windows. A scratch build logged that state each second.
Replicas of 0.6 warned for 2% of the time in a run that ended 97% `ok`, and this build's for 12% in one that ended at 71%. Its nodes used only 0.06 cores more.
An event needs several shards, so a few that warn refuse many. And an overloaded cluster sent more frames for fewer events: 406,000 a second against 347,000.

**Whole runs were too noisy for a bisection.** Release 0.6 itself ended between 81% and 97%, and the hosts grew worse as we went on. So a scratch build had six switches, each of which took one suspect out.
Each shard had its own mix of them, and the next run had the opposite mix. All variants thus met the same hosts and the same load. These are the differences over four such runs, from about 30 s into the load, with their standard errors.

| taken out | time for which a replica warned, from a mean of 12.5% | a node's CPU, in % of a core |
| --- | --- | --- |
| **[appending in columns](writing-once.md)** | **−7.6 ± 1.3** | −2.9 ± 0.4 |
| **[putting collections off](collecting-in-turn.md#putting-it-off)** | **−5.1 ± 1.5** | −1.2 ± 0.5 |
| [a slow leader's passing the lead on](slow-leaders.md) | −2.0 ± 1.6 | +0.3 ± 0.5 |
| [the line for the loop's replies](even-loops.md) | −0.5 ± 1.6 | +0.3 ± 0.5 |
| spreading the applying of entries | +1.3 ± 1.6 | 0.0 ± 0.5 |
| holding young runs in RAM | +1.6 ± 1.6 | +0.4 ± 0.5 |

So there are two fixes. A node that is short of CPU [appends in haste](bugs/0.6-columns-took-a-busy-nodes-last-cpu.md), and none puts off [a collection that would grow its room](bugs/0.6-a-needed-node-never-grew-its-room.md).

These are all the finished runs of 52 s that had one build on all shards, in their order. The figures are the share of the last 20 s that was `ok`. From the seventh on, one generator was starved and is left out, so the load was up to a twelfth lower.

| build | `ok`, % |
| --- | --- |
| before the fixes | 71 |
| 0.6 | 97 |
| all six taken out | 91 |
| only one taken out: putting off; columns; passing the lead on | 66; 68; 63 |
| the first fix | 63 |
| 0.6 | 86 |
| the first fix, and no putting off | 72 |
| **both fixes** | 79 |
| 0.6 | 81 |
| **both fixes** | 73 |
| before the fixes | 63 |
| both fixes, without passing the lead on or the line | 83 |
| 0.6 | 90 |

No checked answer was wrong. **The fixes narrow the gap, and don't close it.** Neither helped by itself in a whole run.

**What is left.** Shards change their leaders two or three times as often as in 0.6, probably since followers at the edge often seem to keep up. One run without that and without the line did better, but by no more than runs differ.
The next thing to try is that a follower counts as keeping up only while it isn't short of CPU. No test on one machine shows the gap, since the simulator doesn't charge for processor time.
Every run began with an empty cluster and lasted under a minute, so it includes the growth of the heap. We didn't compare the releases over a longer time.

**Wrong guesses.** We first suspected the shedding by shard and token, and the gateways. Then we took slow leaders for the cause, since their changes rose with the refusals.
Our first runs lasted 30 s, and mostly compared when each build touched its heap's new room.
