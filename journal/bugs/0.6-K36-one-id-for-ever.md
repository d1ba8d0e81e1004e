# An id that is sent for ever holds up its shard

**Still open.** No fix was built.

**Found** in the list of known bugs, from [the work on id files](../id-tiers.md).

**How it shows.** With a short `id_memory`, an id is sent at least once within each. A look-up for its next copy reads one earlier copy for every id memory that it has lasted.

**Cause.** The copies are one event only if each is within the id memory of the last, and the event has the time of the first. The id files list copies, and not what they come to, so each look-up walks the chain again.

**Weighed.** A file could list a chain's first copy and its winner under the newest name, with a mark that nothing between them is a break. That is a new kind of listing, which an erasure, the expiry of that first copy and the audit would each have to undo.
Leaving out repeated rows doesn't help, since these copies have different times.

**Test.** `counters.KnownBugALookUpGrowsWithTheLengthOfOneEvent`, which is expected to fail.
