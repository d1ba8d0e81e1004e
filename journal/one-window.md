# One admission rule in the caller

**Problem.** A caller had one window for all shards, in the pool, where the simulator doesn't reach. Each bug of overload had added a rule to make up for that: reserves, turns at the room,
probes of a shard that declines, a score of each shard's slowness, and a share of the window that closed when most calls timed out.

**Decision.** Each token's writes to a shard have a window of their own, and so do its reads. The windows are in the coordinator. A decline halves one, a timeout takes a place, and prompt answers give places back.
A call that finds a window full waits in that flow's line. What callers see under overload is as it was: a burst waits for half a second, the excess of a lasting one is refused after 5 ms, and calls with time to spare wait.

| went | its job is now done by |
| --- | --- |
| reserves, and turns at the rest of the window | no flow shares a window |
| `overload`, `admits` and `forgetOverloadAfter` | a window that declines have shut |
| `slowness`, `othersKeepUp`, `missWeight` and `mostMisses` | a timeout shrinks only its own shard's window |
| `RoundTrips`, `closed`, its least share and its rate of growth | the same |
| `leastBatches`, and the atomic table of `waits` | each shard's own window, under the coordinator's lock |
| `restAfter` and `restPerNode` | a caller no longer writes to replicas itself |

Seven constants went, and four came: two least windows, the shards of a call and the overdraft. The two structures that held waiting calls now grow by chunks.
The code is hardly shorter: the coordinator and its pool went from 3,588 lines to 3,534. That includes 115 for a relay's own gate, and the [lanes' goroutines](burst.md).

| choice | why |
| --- | --- |
| A waiting call holds no place in its other shards' windows | A slow shard's line would otherwise fill a healthy one's window |
| A call that has had one turn may overdraw another window by as much again | Two full flows could otherwise pass it back and forth for good |
| Only answers in half their time widen a window, by half a place | With a place for each answer in time, the window would settle where half of the calls time out |
| Reads have their own window | A shard that declines writes still answers reads |
| A relay keeps a window | Otherwise a flood would wait in the node's sockets, where nothing can refuse it, and all of it would come late |

**Wrong guess.** That 1,024 calls would do, since a client's lanes now have a window each. On a host that withheld a quarter of its cores, round trips of 30 ms then held a client to 34,000 calls a second.
It had 75% to 92% of answers `ok` where the old 2,048 had 99.5%, in single runs. The window is 2,048 again.

**A bug on the way.** A timeout at first also cut the window to the calls in flight. A trickle of calls with short timeouts then kept it near 16, and after one stall of 700 ms a lightly loaded cluster
refused 15% of writes for as long as the load lasted. A reader's test of real processes found it within 20 minutes. Timeouts now take only their own places, and leave an eighth.

**A second wrong guess.** That every lane and every shard could have a whole window. Three nodes of two cores and 512 MiB, with six shards and their files in RAM, were offered 200,000 events/s for 12 s, in single runs:

| | stored a second | p50 of `ok` answers, ms | `unknown` |
| --- | --- | --- | --- |
| the old rules, on an older engine | 37,000 | 57 | 189 |
| a whole window for each | 35,000 | 264 | 7,778 |
| **a caller's busy lanes share one, and so do a node's shards past four** | 52,000 | 45 | 7,935 |

The gain over the first row is probably the engine's. [Why more writes ended `unknown`](one-budget.md) was traced later.
With one shard and 350,000 offered, the seconds served 95,000 to 140,000, but for one of 12,000. So 90% of saturation throughout is missed.

**Cost.** While a shard stalls but isn't yet unreachable, a write that needs it waits or is refused whole. With a short timeout it used to get the other shards' values.
A call that a shut window holds back is refused after 5 ms, not at once.

**Later.** A replica got [one budget](one-budget.md), and late answers narrow a window too.
[Deadlines](deadlines.md) then replaced the fixed times.
