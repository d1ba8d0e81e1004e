# The proxy gave up events that had a value flagged `erasing`

**Found by** the check of clients' records against the promises.

**How it showed.** In an outage, ten events with a once-erased card were `refused` and not kept. Their device counted 0 afterwards.

**Cause.** The resender read the cause of a refusal from the flags of the reply's features. One `erasing` value passed for the refusal of a replay.

**Fix.** The call says whether it was refused for good (`Call.RefusedForGood`). A replay is such a refusal because all its shards have answered.

**Cost.** None.

**Tests.** `client.AnEventIsHeldWhateverItsValuesAreFlaggedFor`.
