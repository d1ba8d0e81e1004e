# An erased event returned when it was sent again without its time

**Found** in the list of known bugs. A queue replays an event that has no `time`, after its card was erased. The card read `ok` 1, its devices had it as a member again, and its hash was back on the disks.

**Cause.** An erasure covers events by their time, and the replay is stamped anew. Its first copy no longer has the card, so on the card's counters the id was new.

| option | outcome |
| --- | --- |
| Have the counters leave out a later copy of a scrubbed one | Not built. The log and exports would still have the hash, and all three paths, the audit and the sweep would have to go by ids |
| A tombstone for each of the identifier's ids | As many as it has events, in the map |
| Have replicas scrub such a row as it comes | One that lacks the tombstone or the first copy would hold other rows under the same frame's id |
| Date the replay like its first copy | An outcome that is sent without a time would count in the wrong bucket of other keys |
| Have the coordinator ask first | Chosen. All shards get one event, and the log stays the only truth |

**Fix.** A write with an identifier that was erased before its time, and within the time that logs are kept, first sends a frame of the new kind *recall*. A covered answer says when the shard first saw the id.
The coordinator drops the fields that were erased since, and writes the rest. At first it asked only the event's shards, and did without those that failed.

A caller that was cut off during the erasure, as one with a queue to replay may well have been, lacks the tombstone. So a replica declines such a row from a caller whose map is older than its node's, and the retry asks.

**Cost.** Each event of an identifier that has come back takes one more round trip, for as long as logs are kept: 62 days with a window of 30. With any such tombstone, a coordinator hashes each identifier of a write once more.
The replay's reply has `erasing` for the erased key's features.

**What it doesn't cover.** An import gives every row a time, and one that is dated after the erasure is a new event.
Testers found two more ways: [a replica that lags](s2-erase-1-lagging-replica-stored-replay.md) and [a restore](s2-erase-2-replay-after-restore.md).

**Tests.** `sim.AnErasedEventThatIsSentAgainWithoutItsTimeStaysErased`, whose callers start with an old map, `sim.OneShardTellsOfAReplayButNotOfANewEventWhileTheOtherIsDown` and `velocity.AnErasedCardStaysGone`. They replace a test of the counters alone, which never see such a copy now.
