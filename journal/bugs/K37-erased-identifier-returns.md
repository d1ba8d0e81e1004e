# An erased identifier returned with a restore (K37)

**Found** in the list of known bugs. An earlier tester showed three forms on real processes, each with `ok` 5 for an erased card.

**Cause of the one that is fixed.** Tombstones travelled on an export's first row, so an export without events had none.

**Fix.** Such an export has one row with only `hashed` and its note, whose total of 0 tells the import that the row is no event. In Parquet, that file's `id`, `type` and `time` are optional.
An export with neither events nor tombstones stays empty.

**Cost.** A reader of exports can meet one row without an event.

**A field under another name.** An erasure names a field, so a restore with `--column` kept an identifier that the same backup's note erased.
A mark is the identifier's second hash plus an offset for the field's name, so the import shifts it to the new name. Nothing says which field a tombstone is for, so it adds a shifted copy of every one, for each renamed identifier.
Those count towards the cluster's limit, and a restore that passes it is refused. The originals stay, so [a name that the backup has is refused](s2-restore-2-3-renamed-fields.md).

Beside it, a field that took another's column kept the gap of its own name. After a swap it was `ok` where the source had lacked that column. It now waits like any new field.

**No fix is possible** for a backup, or copies of all the folders, from before the erasure. Its bytes are the same whether or not the source erased anything later, and the source may be gone.
Importing any later export as well brings the tombstones. `importer.LimitARestoreFromAnEarlierBackupUndoesAnErasure` shows it.

**Tests.** `importer.TombstonesTravelWithoutAnEvent`, `importer.AnErasureFollowsItsFieldToAnotherName` and `importer.AFieldThatTakesAnothersColumnIsNotWholeByItsOwnNote` failed before.

**Since then,** `backup --follow` takes each erasure within a second, and regions learn each other's: `backup.RegionsLearnEachOthersErasures`. An export is still a file of one moment, so the issue stays listed for that.
