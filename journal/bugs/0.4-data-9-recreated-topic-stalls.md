# A recreated topic stalled the consumer

**Found by** the test of Kafka, imports and exports.

**How it showed.** It logged UNKNOWN_TOPIC_ID 105,000 times in a minute, and stored nothing. A restart went on, and said nothing of the former topic's unread records.

**Cause.** franz-go keeps a topic's first id, and every unknown error was taken for one that passes. Kafka deletes a topic's offsets with it.

**Fix.** The consumer watches its topics' ids, and the group notes them in an offset of the dead letters' topic. A changed id is a loss, at every start. With `--skip-deleted` the consumer joins anew.

**Cost.** A request for metadata every two seconds, and the right to read the dead letters' topic.

**Test.** `TestEachLossStopsTheGroupUntilItIsSkippedOnce` in `internal/ops/consume`. Also `TestAnErrorThatWontPassEndsARunningConsumer`.
