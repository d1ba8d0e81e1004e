# Consuming a topic again brought an erased identifier back

**Found by** the test of Kafka, imports and exports.

**How it showed.** A record that was stored without its card while young was stored with it once it was old.

**Cause.** Old records go as an import, which judges by times alone, and this one was stamped after the erasure.

**Fix.** An old event with a once-erased identifier gets the coordinator's own recall, as a call that stores nothing, and is imported without what it loses. Our first try failed since a quiet client relays its calls, and the node took the question for a write. Questions now go straight to the replicas.

**Cost.** Such a record waits while any shard is down, as a live one does.

**Test.** `TestAnOldRecordDoesntBringBackAnErasedIdentifier`.
