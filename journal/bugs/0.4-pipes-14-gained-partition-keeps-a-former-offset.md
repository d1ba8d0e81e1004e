# A partition that a remade topic gains goes by its former offset

**Found by** reading [the fix for a second consumer](0.4-pipes-13-second-consumer-keeps-former-offsets.md).

**How it shows.** A topic of six partitions is made again with five, consumed with `--skip-deleted`, and then grown to six. With brokers that keep a deleted topic's offsets, 27 of 28 events count, and the value is `ok`. The test plays such brokers by committing the former offset again.

**Cause.** Only partitions that exist are reset. The note then has the new id, so the sixth's offset passes for the new topic's.

**Fix.** [Each offset carries its topic's id](../kafka-offsets.md#an-id-in-each-offset).

**Test.** `kafka.APartitionThatARemadeTopicGainsIgnoresItsFormerOffset`.
