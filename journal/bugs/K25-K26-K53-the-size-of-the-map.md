# The size of the map (K25, K26, K53)

**Found** in the list of known bugs, and the last two shown by an earlier tester.

## The control log grew quadratically (K25)

Each erasure logs the whole map, with every earlier tombstone, and saves it again as the state. Logs expire by their time, and the control shard's has none.

It now drops all but its last full file, since the state has the latest map. A seat that is further behind starts from the leader's state, as on a shard whose log has expired.
An entry with only the new tombstones was the obvious fix, and would have halved the growth at best: the state is whole each time too.

**What it uncovered.** `sim.AnAbandonedMapDoesNotReturn` then never ended. A replica whose applied entry had left the leader's log was taken to share its history, since it would start afresh anyway.
But the leader still had those entries in memory, sent them, and the two rejected each other for good. The check now looks there too. A quiet data shard could have met the same after expiry.

**Cost.** The disk is bounded, but an erasure still writes and sends the whole map, of up to 210 KiB of tombstones.

**Test.** `sim.ErasuresDoNotPileUpInTheControlLog`: without trimming, 9 MB for a map of 162 KB. The simulator's small files have its seeds trim too.

## A large map stopped the control shard (K26)

A state could have 1 MiB, and the entry was committed before that was found out. `features apply` had a limit, but a first map had none, and a 23 KB file with YAML aliases passed 1 MiB.
The limits on definitions, tombstones, nodes and shards also added up to more than 1 MiB.

A first map may now have 1 MiB, which all have that ever worked. Any change that an operator asks for is refused past 3 MiB. The cluster's own changes are never refused, and at most double that, so a state may have 8 MiB.

**Tests.** `control.AMapThatIsTooLargeIsRefused`, and `sim.TheControlShardOutlastsTheLargestMap`, which fails with the former limit.

## A cluster takes 8,000 erasures (K53, open)

None of these was built:

| way | why not |
| --- | --- |
| a higher limit | It only moves the end, and each erasure then sends megabytes to every node and Go client. An export's note has 1 MiB too |
| dropping tombstones once the log has expired past them | An old backup would bring the identifier back, against the promise. Erasures are also known by their place in the list: in entries, sweep records, `off_disk` and the comparison after an accepted risk |
| a filter in place of old tombstones | A false match would erase somebody else's events |
| tombstones outside the map | This is the fix. The control shard keeps them in numbered pieces that never change, the map has only their count and digest, and shards, coordinators and exports fetch pieces. That is a new stored format and protocol, with its own recovery after an accepted risk |

**Test.** `control.AClusterTakesAnErasureWhateverItErasedLongAgo` is expected to fail.
