# B45: a cluster takes 64 fields in its life

**Found** in the list of known bugs. [The cause](K54-64-fields-for-life.md) is that events name their fields by the bits of one mask.

We read the two designs there again, and built neither. Each is a new feature: a way to retire a field for good, with new rules for erasures, backups and callers that still send it.
The limit is documented, and its refusal is clear and changes nothing.

**Test.** `feature.LimitADroppedFieldMakesNoRoomForAnother` showed it.

**Since then** it is listed as a [limit](../../docs/limits.md).
