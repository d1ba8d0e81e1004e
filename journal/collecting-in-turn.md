# Collecting in turn

**Problem.** A node [halts](short-collections.md) for 10 ms or more to collect garbage. Two replicas hide that, unless they halt too, or one of them is dead.
With a node dead, each collection on a survivor made a second with a p99 of 40 ms. A trial put collections off meanwhile, but then let both survivors go at once, and 22,761 calls were refused.

## Turns

| option | why not, or why |
| --- | --- |
| A random share of the room, as before | Replicas make the same garbage, so chance alone keeps them apart. Two survivors that have both put a collection off are due at the same moment |
| Ask the shard's leader, or say it in the beats | A new message, a cluster version, and a node with ten shards needs ten grants at once |
| One turn for each node of the cluster | With 100 nodes a round takes 20 s, which a small heap doesn't last |
| **Turns by the wall clock, numbered so that nodes which share a shard differ** | Every node works the numbers out from the map, greedily. Three nodes have three, and 100 with 100 random shards have at most eight |

A turn is 200 ms, and a collection starts in its first 40. So clocks may differ by about 100 ms. A node whose clock or map is further off only risks halting together with a peer, as any node did before.
While its heap has room, a node lets whole rounds pass, so that three nodes are 1.4 s apart. Nodes that started together are due together, and three halts in one second would slow three times as many of its calls.
A node that has filled its heap to the bound waits for no turn. Collections that come under 3 s apart are still Go's own, and take no turns.

## Putting it off

A node is needed while it serves a shard whose other replicas couldn't take writes and give values without it, and for 10 s afterwards. A replica that is catching up gives no values, so it isn't yet a spare.

A needed node lets its heap grow to seven eighths of the most that it may ever have: a third of `--memory`, or what the tables leave. It then collects in its turn.
Go collects every two minutes unless its percentage is off, so that is off meanwhile. Go's limit stays, so `--memory` holds however long the node is gone.

- **Not all that the tables leave.** That would last about twice as long, but the page cache would lose it, just when the survivors load the dead node's keys.
- **No early collections,** to have the whole room free when a node dies. A gateway's callers feel its halt even with a spare, and the room is a quarter of the most on a large node.
- **A trap.** Go keeps as large a share of the next goal as was used of the last one. With the percentage off the goal is the limit, so Go would give most of the room back, and requests would fault it in again. So the percentage is set to fit just before the collection. That was found by reading.
- **Not a collection that would grow the room.** Requests would then [fault the new pages in](bugs/0.6-a-needed-node-never-grew-its-room.md).
- **A quiet node** still collects every two minutes, and so gives memory back.

## Go came first when memory was short

Three nodes of six cores and 2 GiB took the peak from 1,000 TLS callers, with 5 million cards and their files in RAM. The leader was killed after 10 s. This was one run, with the timeline on.

The survivors' tables then grew, and Go's limit fell with them. But a node worked out when its collection was due only at the start of each cycle. So from the 27th second on Go came first, with no halt.

| collection | marking | what callers saw |
| --- | --- | --- |
| the node's own, with a halt | 11 to 18 ms | one second with a p99 of up to 70 ms |
| Go's, beside requests | 58 to 157 ms | refusals for up to five seconds, 7% of the run's calls. [Those had another cause too](#what-stands-in-the-way-with-little-memory) |

The release has the same mistake, by reading. A node now compares its garbage with the limit at each look.

Go still came first at times, just 4 MB short of its goal. By its log, Go counts 7 to 12% more garbage than its metrics show, which took most of the node's lead of an eighth.
The node now adds a tenth. And once a cycle has lasted 3 s, Go's goal is a quarter of the room higher. **Wrong guess:** that word of the last collection came late, so that garbage went uncounted. Measuring the heap itself changed nothing.
Overloaded survivors of 768 MiB then started 9 of 10 collections themselves, against 2 of 10, in one run of each. The tenth was Go's, at its limit.

## Giving the room back

On separate machines, a survivor's worst seconds came while its memory fell by 2 GB, after a collection that the clock had started. Go gives back whatever part of the room the cycle didn't use, and with less garbage that is more.
The goal is now made to fit before every collection, and a node counts as quiet only if it has used under an eighth of its room, in place of half.

At 18,000 events/s, a node's memory had fallen from 2,847 MiB to 1,808 at its collection, and now went from 2,913 to 2,902. The three nodes collected 1.4 s apart. That was one run of each, on a crowded machine, so **it isn't shown that giving back had caused those seconds.**
A heap that has grown in an outage is still given back afterwards.

## What a halt costs

In another run, nodes of 8 GiB were made to collect once a second, and four ways took turns. The leader was killed after 12 s of that. `73d4c88e` has the trial. Each figure is the p99 in ms of one such second.

| way | with three nodes | with one dead |
| --- | --- | --- |
| **one node at a time** | 2.9, 3.8, 4.5 | 12 to 41; median 22 |
| two nodes at once | 34, 36, 36 | 21 to 68; median 46 |
| one, whose halted goroutines keep their slots, so that only six threads mark | 5.6, 14, 29 | 19 to 35; median 27 |
| the same, and its jobs wait 100 ms more | 1.9, 2.5, 3.8 | 18 to 34; median 23 |

No call was refused. The last way has too few samples with three nodes to count as a gain.

**Wrong guess.** That two survivors should collect together, since either one's halt stops the shard anyway, and so there would be half as many stalls. Each stall was twice as bad.

**Wrong guess.** That 13 marking threads on six cores make the marking slow. With six it took as long. A CPU profile of 30 collections had 35 ms of marking in each, of which 8 went to stacks, for about 200,000 objects. No holder had a tenth of those.

## What stands in the way with little memory

**Calls are still refused.** A second run like the first, with the leader killed after 2 s and nearly every collection halted, refused 6.6% of its 38 s. Until the 22nd second, those without a collection or the death had p99s of 1.2 to 5.3, but for two early ones of 14 and 27.
The trouble then began two seconds before any collection, at about the time that the tables were full. About every five seconds, both survivors took frames for 300 ms and counted none, while no thread had a long turn.
That fits replicas that decline because their budget is full, with rows that wait for the stream and records that can't be evicted before it. **It is an inference, and nothing was changed for it.**
Before each such stop the gateways sent ten times as many frames, of a few rows each, which took the loop from half a core to 0.8.

**The halts alone would miss the target too.** With a node dead, a survivor's workers and front threads are each about 60% busy. A timeline showed a halt of 15 ms, then 45 ms until the workers had caught up, and 100 more until the front threads had.
A node of 2 GiB has about 250 MB of room beside its rows, and makes 28 MB of garbage a second. So each survivor halts every 7 to 15 s, and by arithmetic 1 to 3% of calls are late.
A p99 of 3 ms needs about a fifth of that garbage. [What is left](less-garbage.md#a-second-pass) is spread over a dozen sources.
