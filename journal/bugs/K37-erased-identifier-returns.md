# An erased identifier returned with a restore (K37)

**Found** in the list of known bugs. An earlier tester showed three forms on real processes, each with `ok` 5 for an erased card.

**Cause of the one that is fixed.** Tombstones travelled on an export's first row, so an export without events had none.

**Fix.** Such an export has one row with only `hashed` and its note, whose total of 0 tells the import that the row is no event. In Parquet, that file's `id`, `type` and `time` are optional.
An export with neither events nor tombstones stays empty.

**Cost.** A reader of exports can meet one row without an event.

**Still open.** A backup, or copies of all the folders, from before the erasure: nothing that is restored can know of it. `importer.AnErasureOutlastsARestoreFromAnEarlierBackup` shows it.
And an erasure names a field, so the same value in a field of another name is another identifier, unless it was erased with `--every-field`.
`importer.AnErasureFollowsItsFieldToAnotherName` shows that for a restore with `--column`. A mark is the identifier's second hash plus an offset for the field's name, so an import could shift it to the new name.
But nothing says which field a tombstone is for. It would have to add a shifted copy of every one for each renamed column, out of the 8,000 that a cluster takes, and we didn't build that.

**Test.** `importer.TombstonesTravelWithoutAnEvent`.
