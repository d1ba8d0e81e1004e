# An aborted transaction stalled the consumer while its seed brokers were away

**Found by** the test of replays, on real processes. It came with [the check for compaction](0.4-data-6-compaction-unnoticed.md), so no release had it.

**How it showed.** The one broker in `--brokers` left a Kafka of three, and a producer aborted a transaction. The count stayed at 30 of 45, without a warning.
With all brokers up, one abort across 256 partitions held the next events for over a second.

**Cause.** Each hole in the offsets got a client of its own, in turn, which knew only the seeds and had no deadline.

**Fix.** One client reads all of a poll's holes. Its seeds are those partitions' leaders, at the addresses that the member has just fetched from.
After each 2 s of silence it warns, and takes the leaders anew. If a partition has none, the member joins its group again, and so goes on with the others.

**Weighed, and not built.**

- Plain fetches on the member's own client. They share a connection with its long polls, and would wait behind those.
- Asking for the brokers first. The client gives seeds a turn at such requests, so a silent one would cost a dial's timeout.
- Holding back only the leaderless partition's records. That is a second queue, with rules of its own for rebalances, for a rare race.

**Cost.** A poll with a hole still opens connections. After an abort across 256 partitions the next events count in 0.03 s, against 1.1 to 1.5 s before (three times each, on loopback).
Joining again starts from `--brokers`, so if those are away and a hole's partition also loses its leader just then, the consumer exits 1 and says that no broker answered.

**Test.** The three cases of `consume.AnAbortedTransactionHoldsNothingUp` failed before the fix.
