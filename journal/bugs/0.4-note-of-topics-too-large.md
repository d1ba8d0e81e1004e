# A group with about 180 topics stopped

**Found** in a review.

**How it showed.** With 200 topics, it exited with `OFFSET_METADATA_TOO_LARGE`.

**Cause.** The note of ids never shrank, and Kafka takes 4,096 bytes.

**Fix.** It holds 170 ids, first those of the topics being read, and half as many each time that the brokers refuse it.

**Cost.** The other topics have only the cluster's copy, which holds 256.

**Test.** `consume.AGroupMayReadMoreTopicsThanItsNoteHolds`.
