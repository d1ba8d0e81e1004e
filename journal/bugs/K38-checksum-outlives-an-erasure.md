# K38: an erasure left a checksum of the original event

**Found** in the list of known bugs. Whoever had the secret and a log could build an event with a guessed identifier, and compare its 32-bit variant with the scrubbed one's.

**Cause.** The variant was a keyed checksum of the event as it was sent. With the id and the call's 31 random bits, it lets a shard recognise a delivered copy that it has logged already.
Nothing else reads it: a replay is recognised by its id.

| option | outcome |
| --- | --- |
| Recompute it when an event is scrubbed | Not enough. After an import, a backfill or a delivery, other shards hold slim rows of the event, with its variant and without the identifier. And replicas scrub at different moments, so one call's copies would differ for a while |
| Always write zero | Only the 31 bits would tell two calls with one id and time apart. Among 300,000 such copies about 20 pairs share them, and one of each pair could be left out of the log |
| Make it 32 more random bits of the call | Chosen. It says nothing of the content, and scrubbing leaves it, so replicas agree whenever they sweep. An import, which has no call, writes zero |

**Stored events.** The sender's top bit, which no release set, says that the variant is random. A slim copy of any other event is made without its checksum,
and a sweep clears it in every row, since a slim one doesn't show whose it is. A row without a variant is never taken for another's copy, so at worst it is logged twice, and counts once.

**Cost.** The first sweep after the upgrade rewrites every log file that an earlier release wrote. Checksums from before an earlier erasure stay until the next one, or until they expire. Encoding an event takes one hash less.

**What stays.** Tombstones, which keep an erased identifier from returning, and networks derived from an erased address, which other people share.

**Tests.** `event.AScrubbedEventConfirmsNoGuessAtItsIdentifier`, `event.ARowIncludesOnlyItsOwnCallsCopyWhetherScrubbedOrNot` and `entry.ASweepTakesAnEarlierReleasesChecksumFromAnEventThatShowsNoIdentifier`.
They replace `event.CopiesOfAnIDDifferByTheirContentAlone`, which asked for the checksum.
