# `explain --at` read the wrong operand while a feature was added

**Found by** the test of the commands, on 0.6. Release 0.5 has it too.

**How it showed.** While a `distinct` was added on its key, an unchanged sum of 200 was explained as 2272489756392258326, with `ok` and `matches`, in about 60 of 700 tries.

**Cause.** The new group took the old feature in, with the amount in another place. Each replica encoded its facts by its own group, and the asking node read them by the one in its older map.

**Fix.** Every query about features passes one guard, `current.CheckOneSet`. It takes a current map from before the shards were read and one from afterwards, and fails unless both give the feature the same group and the keys the same shards, also in what is upcoming.
The same guard ends [a wrong 0](0.6-data-5-explain-says-0-while-a-feature-moves.md) and [a wrong export of buckets](0.6-data-6-bucket-export-loses-keys-as-a-feature-moves.md).

| option | outcome |
| --- | --- |
| Send the group's version with each query, as `top --feature` does | Not built. A replica of 0.6 would ignore it, and each new query would have to remember it |
| Require one version of the definitions everywhere | Not built. While a shard is down in the middle of a change, no feature could be explained |
| **Compare two maps, for the features that were asked about** | Chosen. It needs nothing of the replicas |

**Cost.** One more proof of the map for each query. A query fails while the shards take up a switch of its feature's group, or of the keys' shards. If a shard is down then, that lasts until it returns.

**Test.** `admin.AQueryFailsIfItsShardsMayHaveGoneByOtherDefinitions`.
