# The consumer only logged errors that never pass

**Found by** a reading of the code beside Kafka's and franz-go's own documents.

**How it showed.** With a fetch or a commit refused, a topic deleted or a partition truncated, it stayed up.

**Cause.** All but three errors were taken to pass, and failed commits weren't looked at.

**Fix.** An error that Kafka doesn't call retriable ends the command, unless joining again mends it. So does a damaged batch. A truncation is a loss. While events are being retried, the consumer asks the cluster whether it is turned away, since that looks like an outage to a live call.

**Cost.** None.

**Test.** `TestAnErrorThatWontPassEndsARunningConsumer` and `TestATruncatedPartitionStopsTheGroup`. The lead about an added partition was franz-go's five minutes between looks at the metadata, now five seconds: `TestAConsumerThatMaySkipFollowsANewTopicAndItsNewPartitions`.
