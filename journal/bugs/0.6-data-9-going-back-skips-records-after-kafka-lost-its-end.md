# A consumer that went back missed that Kafka had lost a partition's end

**Found by** the test of imports and consumers, on 0.6.

**How it showed.** A power cut took the nodes and the broker, which came back with 10 of 30 consumed records, and got 30 new ones. The consumer went back to offset 20 for the cluster's break, and never read the new records at 10 to 19.

**Cause.** The only check for a lost end was the client library's, which goes by the leader epoch of the position. Going back set a position without an epoch, and committed it.

**Fix.** Before it goes back or skips, a consumer asks the brokers where the epoch of its furthest record ends. A replay's commits keep that epoch, so that any member can go on checking.
A replayed record with a later epoch has taken the place of a consumed one, and is a loss too. After a skip, the trail begins again, so that a later break is known to reach past it. See [the design](../consumer-losses.md).

**Cost.** One request for each partition, at a break or with `--skip-deleted`. If a consumer of 0.6 was in a replay, or had skipped a lost end and not yet passed its former offset, this release may report a loss once that is none.

**Test.** `kafka.NoRecordIsSteppedOverWithoutAWord`.
