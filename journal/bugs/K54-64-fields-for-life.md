# K54: a cluster takes 64 fields in its life

**Found** in the list of known bugs. A feature file that never has more than two fields is refused once it has gone through 64 names. Event types have the same limit.

**Cause.** An event names its fields by the bits of a 64-bit mask. [Fields are never removed](../changing-features.md), so that old callers and stored events stay valid.

**Why it stays.** A wider mask changes every stored event and message. A number can be used again only once no log, and no caller, has it in its old meaning, and
[a number that was used twice](K7-numbers-used-twice.md) has already given a wrong answer. We tried neither. The refusal is clear, and changes nothing.

**Test.** `feature.LimitADroppedFieldMakesNoRoomForAnother` showed it.

**Two ways to use a number again,** neither built:

- At once, by noting the version in which it changed, so that `Lineage.Inherit` drops it from older events. But an erasure finds a field's hashes by its name, and would miss the old ones. Backups, forks, `Additions` and calls in flight also take a number to keep its meaning.
- After the log's retention. That is safe, but a dropped field must then stop being stored, which callers who still send it would notice, and the room comes 62 days later.

**Since then** it is listed as a [limit](../../docs/limits.md).
