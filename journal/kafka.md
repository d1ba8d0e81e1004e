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

Recent events go as live calls, and only old ones as an import. Importing all would leave one path and may cost less, but beside live traffic a node starts an import at 13,000 events a second, so the lag could grow without end. The two weren't compared.

The target of 500,000 events a second is **missed**. On quiet cores, `BenchmarkBacklog` stored 187,000 and 199,000 a second in three nodes of three cores each, with every checked count right. The nodes were the limit there.
The best single run on a busy machine, whose nodes weren't confined, was 297,000.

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

Nearly half of the cost is for calls whose counts nobody reads. The next thing to try is a write that asks for none. The import's path is one, but it is paced, and can't tell a replay of an erased event that has no time.
