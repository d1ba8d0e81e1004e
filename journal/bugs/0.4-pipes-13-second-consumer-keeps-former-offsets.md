# A second consumer went by a former topic's offsets

**Found by** the test of clients and connectors.

**How it showed.** With `--skip-deleted`, and brokers that keep a deleted topic's offsets, 15 of 18 events counted.

**Cause.** The first member reset only its own partitions, and then noted the new id for the whole group.

**Fix.** It resets all of them first, and each member reads its offsets again with the note. Some records may come twice. A former offset of a partition that the new topic gains only later [isn't reset](0.4-pipes-14-gained-partition-keeps-a-former-offset.md).

**Test.** `consume.NoMemberHeedsTheOffsetsOfAFormerTopic`.
