# The size of the map (K25, K26, K53)

**Found** in the list of known bugs, and the last two shown by an earlier tester.

## The control log grew quadratically (K25)

Each erasure logged the whole map, with every earlier tombstone, and saved it again as the state. Logs expire by their time, and the control shard's has none.

**Fix.** An entry leaves out the tombstones that its proposer's replica has applied, and names them by their length and checksum. Those only grow, so it fits any later map too, unless an accepted risk has changed them. It is then ignored, and proposed again.
That alone would only halve the growth. But the states are waste once their file is full, and sealing drops them, as on any quiet shard. The control log was never sealed, since that waited for a log time. No entry is dropped, so nothing changes for Raft or the resume.

**Cost.** Each erasure still writes the whole state, and sends the whole map, so the active file holds up to 32 MiB of states. The entries that earlier releases logged stay.
After 2,000 single erasures on three real nodes, a control folder had 27 MiB, and 131 with `fcd9a36`.

**A wrong turn.** We also dropped a proposal whose version the replica had passed. Three scenarios failed, which looked like the luck of their seeds. But they use such a proposal as an entry that changes nothing.

**Tried first.** Dropping all but the last full file, with a seat that is further behind starting from the leader's state, as after expiry. That bounded the log, and was taken back for what it uncovered:

- `sim.AnAbandonedMapDoesNotReturn` never ended. A replica whose applied entry had left the leader's log was taken to share its history, since it would start afresh anyway.
  But the leader still had those entries in memory, sent them, and the two rejected each other for good. The check now looks there too, as a quiet data shard could meet the same after expiry. No test holds that without the trimming.
- In 9 of 60 seeds of `risks3` and `risks6`, the cluster didn't recover from an accepted risk. In the two that were read, an emptied control replica had to start from the founder's state, and the resume never ended.

**Test.** `sim.ErasuresDoNotPileUpInTheControlLog` had 9 MB of log for a map of 162 KB, and now has 329 KB. `rollout.AnAbridgedMapIsNotCompletedFromOtherTombstones` holds the checksum.

## A large map stopped the control shard (K26)

A state could have 1 MiB, and the entry was committed before that was found out. `features apply` had a limit, but a first map had none, and a 23 KB file with YAML aliases passed 1 MiB.
The limits on definitions, tombstones, nodes and shards also added up to more than 1 MiB.

A first map may now have 1 MiB, which all have that ever worked. Any change that an operator asks for is refused past 3 MiB. The cluster's own changes are never refused, and at most double that, so a state may have 8 MiB.

**Tests.** `control.AMapThatIsTooLargeIsRefused`, and `sim.TheControlShardOutlastsTheLargestMap`, which fails with the former limit.

## A cluster takes 8,000 erasures (K53)

None of these was built:

| way | why not |
| --- | --- |
| a higher limit | It only moves the end, and each erasure then sends megabytes to every node and Go client. An export's note must fit in a row of 1 MiB, so past about 30,000 a backup couldn't be restored |
| dropping tombstones once the log has expired past them | An old backup would bring the identifier back, against the promise. Erasures are also known by their place in the list: in entries, sweep records, `off_disk` and the comparison after an accepted risk. And a key's hash includes the time of its last erasure, so it would lose its later events |
| a filter in place of old tombstones | A false match would erase somebody else's events |
| tombstones outside the map | This is the fix. The control shard keeps them in numbered pieces that never change, the map has only their count and digest, and shards, coordinators and exports fetch pieces. That is a new stored format and protocol, with its own recovery after an accepted risk. Go clients need the recent ones too, to [check replays](erased-event-returned-without-its-time.md), and an export would spread them over rows |

**Test.** `control.AClusterTakesAnErasureWhateverItErasedLongAgo` is expected to fail.

**Since then** the last way was built, and the limit is gone.
