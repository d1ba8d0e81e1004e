# Consuming from Kafka

**Problem.** Chargebacks and outcomes come on topics, so each user needed a consumer of their own, and had to get its commits right.

## Commits

Workers store batches side by side, and offsets are marked in the order of polling. A rebalance doesn't wait for the batches in flight, since the cluster may be down and the group would drop the member.
They end as they can, their offsets are forgotten, and the next owner sends them again. Only a dead letter can come twice that way.

The lag is asked of the brokers. A fetch reports it for free, but fetches stop just when the cluster holds the consumer up.

Kafka's clients skip in silence what has been deleted before it was consumed. That is a low count, so the consumer stops. franz-go's `NoResetOffset` does that, and its comment says that a new group then starts from the beginning.
In v1.22.3 it starts from the end, and our first test consumed nothing.

Only `kfake` has been tried, and no real broker.

## Speed

Recent events go as live calls, and only old ones as an import. Importing all would leave one path and may cost less, but beside live traffic a node starts an import at 13,000 events a second, so the lag could grow without end.

The target of 500,000 events a second was long missed. On quiet cores, `BenchmarkBacklog` stored 187,000 and 199,000 a second in three nodes of three cores each, with every checked count right. The nodes were the limit there.
The best single run on a busy machine, whose nodes weren't confined, was 297,000.

With nodes of six cores on a quiet machine, two runs of 8 million events both gave 399,000. The time includes joining the group, and ends at a commit, of which there is one a second.

The consumer spends about 10 µs of CPU on an event, so the target would take five cores for it alone. No one part is most of that:

| part | share |
| --- | --- |
| the coordinator, receiving replies | 22% |
| submitting calls, with its lock | 18 to 25% |
| JSON | 10 to 13% |
| checking and hashing fields | 11% |
| Kafka's client | 5% |

We guessed that a batch had left the cache by the time that its calls began. "Start a consumer's calls as their records are decoded, a few hundred at a time" tried that. Three sizes took 8.8 to 10.7 µs against 10.1 to 10.4,
which is noise, and on quiet cores the rate was the same. It was removed.

Nearly half of the cost is for calls whose counts nobody reads. "Try consuming every event as an import does" measured the import's path, which asks for none.
These are single runs of 2.5 million events, on nodes of three cores, while the host withheld much CPU.

| path | events a second | the consumer's µs for each |
| --- | --- | --- |
| live calls | 80,000 | 16.2 |
| imports of 2,048 | 104,000 | 7.0 |
| imports of 8,192 | 155,000 | 7.6 |

Live calls stayed all the same. Imports are that fast only while no scorer calls, which is never so in production, and they can't tell a replay of an erased event that has no time.
We then meant to try a live write that asks for no values, which needs a new kind of frame.

Calls now start together, 256 at a time. Submitting fell from about a fifth of the consumer's profile to under a tenth. Its gain in rate wasn't timed by itself.

## The real limit was a lock

All of the above looked at CPU time, and that was the mistake. At 390,000 events a second the consumer used four of its eight cores, and no thread of the node was busy for over 70% of the time.
One node gave the same rate as three had. At 10 µs an event, the consumer's cores allow 800,000. A node's three workers, at about 4 µs, allow 750,000.

These are single runs into one node of six cores, with the consumer and `kfake` on eight others, while the host withheld some CPU. They give the usual second, without the start and the last commit.

| guess | trial | thousands of events a second |
| --- | --- | --- |
| | as it was, in four runs | 380 to 400 |
| `kfake`, or the one goroutine that polls | decode the records, and send nothing | 2,200 |
| too few calls in flight | 8,192 and 16,384 in place of 2,048 | 390 to 400 |
| the values | imports of 2,048, which have none | 310 to 400, at 4.3 µs |
| **the pool's lock** | each worker takes it once for 256 calls | 420 to 600, at 8.4 µs |
| and the collector | `GOGC=400` | 480 to 620 |
| and too many lanes | two in place of four | 400 to 550 |
| and too few calls in flight | 8,192 | 630 to 680 |

A count of where the workers were found it. Fifteen of the sixteen had a batch, about one waited for replies, and hardly a call waited for room. So the rest were asleep on the lock of the pool's queue, which a CPU profile doesn't show.
`Together` shares frames, but still takes that lock for every call. Each worker now has a `pool.Batcher`. So writes without values were never needed.

More calls in flight make scorers wait while a backlog is worked off. These are two runs in turn of 6 million events, from the start to the last commit, beside 1,000 calls a second from `velocity load`.

| calls in flight | thousands of events a second | the scorers' p50, ms | their p99 |
| --- | --- | --- | --- |
| 2,048, as in any client | 498, 498 | 3.7, 3.7 | 11, 11 |
| **4,096** | 597, 543 | 5.2, 5.2 | 13, 12 |
| 8,192 | 597, 598 | 11.0, 9.3 | 24, 24 |

So a consumer with a backlog takes scorers past their 2 ms with any of these. It would have to follow their p99, as an import does, and could then fall behind for good.

On a quiet machine, with three nodes of six cores and a release's build, three runs of 12 million events gave **665,000, 665,000 and 748,000** a second, at 8.1 to 8.6 µs. The 399,000 above had a build without a profile, and didn't run in turn with these.
