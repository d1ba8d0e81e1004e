# K38: an erasure leaves a checksum of the original event (open)

**Found** in the list of known bugs. Whoever has the secret and a log can build an event with a guessed identifier, and compare its 32-bit variant with the scrubbed one's.

**Cause.** The variant is a keyed checksum of the event as it was sent. With the id and the call's 31 random bits, it lets a shard recognise a copy that it has logged already.

We built none of these:

| option | outcome |
| --- | --- |
| Clear or recompute it when an event is scrubbed | Not enough. After an import, a backfill or a delivery, other shards hold slim rows of the event, with its variant and without the identifier, so no sweep finds them. And replicas scrub at different moments, so one call's copies would differ for a while |
| Always write zero | Only the 31 bits would tell two calls with one id and time apart. Among 300,000 such copies about 20 pairs share them, and one of each pair could be left out of the log |
| Make it 32 more random bits of the call | The likely fix, since it then says nothing of the content. It changes what a field of every row means, and events that are stored already keep their checksums until they expire |

**What stays in any case.** Tombstones, which keep an erased identifier from returning, and networks derived from an erased address, which other people share.

**Test.** `event.AScrubbedEventConfirmsNoGuessAtItsIdentifier` is expected to fail.
