# Equal shares of a timeout failed every part of a batch (open in part)

**Found by** the test that checks a record of callers' requests against the promises. No release had it.

**How it showed.** Three idle nodes of 256 MiB were 10 ms apart, and had 300 features. Of a batch of 1,000 events with a timeout of 100 ms, they stored 83. Release 0.6 stored all.

**Cause.** The batch went in 13 parts. [An earlier fix](0.6-check-1-one-down-shard-refuses-a-whole-batch.md) gave each part an equal share of the time, once one had taken more than that. A share was less than a round trip, so every later part timed out.

**Fix.** Only a part that fails brings in equal shares. And each part gets at least twice what the slowest stored one took, as far as the timeout allows.
Deleting the shares would have been simpler, but one down shard would then get the other shards' events refused again.

The script then stored 1,000 events in 200 ms, 905 and 913 in 150 ms, and 498 and 581 in 100 ms.

**What is left.** Each part still takes a round trip, and parts are sized by all the cluster's features. To size them by those that are asked for, we would first have to show that the others take no memory. We didn't try that.

**Tests.** `httpapi.AHealthyClusterStoresAsManyPartsAsTheTimeoutHasRoomFor` checks the shares. `httpapi.KnownBugABatchGoesInPartsForFeaturesThatItDoesNotAskFor` shows what is left.
