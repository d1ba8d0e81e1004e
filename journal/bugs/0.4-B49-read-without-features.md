# A read under earlier definitions returned no feature

**Found by** reading, after [an earlier fix](members-9-upgraded-read-kept-its-list.md).

**Cause.** A caller learns of later definitions from the replicas that it asks. A read for which its own had no feature asked none.

**Fix.** Such a read takes the way of an undeclared name: the client first reads a made-up key, and then plans the read again. That covers a read whose only features are flagged for its fields, too.
If nobody answers, the read gets the reply that it would have had, which has no value.

**Cost.** Those reads take a round trip, and in an outage wait as others do.

**Tests.** `client.AReadWithNoFeaturesLearnsOfLaterOnes`, which replaces the expected failure in `intake`, and `client.AReadOfABadValueSaysSoInAnOutage`.
