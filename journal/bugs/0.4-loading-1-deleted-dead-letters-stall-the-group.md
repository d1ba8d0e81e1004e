# Deleting the dead letters' topic stalled the group

**Found** by the test of 0.5's fixes to the consumer; no release had it. After the next rebalance a member neither consumed nor exited, and a count stayed at 30 of 40.

**Cause.** Each assignment commits [a note](../kafka-offsets.md) to that topic, and the error is one that clients retry. Only a start made the topic.

**Fix.** The consumer watches that topic too. If it is gone or has a new id, the consumer connects anew, which makes it.

**Test.** `consume.DeletedDeadLettersGetANewTopic`.
