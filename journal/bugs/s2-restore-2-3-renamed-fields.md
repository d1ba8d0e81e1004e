# Two wrong zeros after a restore with `--column` (s2-restore-2, s2-restore-3)

**Found by** a tester, in the change that had [erasures follow a renamed field](K37-erased-identifier-returns.md).

## The name that was left read `ok` 0

With `--column card=pan` and both fields declared, `card` had no events, and the backup's note still called it whole. Only the new name counted as lacking, and now both do.

**Test.** `importer.AFieldWhoseColumnIsLoadedUnderAnotherNameWaits`.

## A column lost a value that was erased from another field

Account 42 was erased, and the merchants were then loaded as `account`. Merchant 42 read `ok` 0 for 5, for good.

**Cause.** The backup's tombstones are kept as they are, for the fields that keep their names. Those of `account` then matched the merchants.

**Fix.** Nothing says which field a tombstone is for, so those can't be left out. A backup with any is refused if an identifier would take the name of another of its identifiers.
Dropping all the originals would let an older backup bring identifiers back. Dropping those that match a row of this backup would miss the rows that are loaded later.

**Cost.** Such a restore needs a new name for the field, even if nothing was erased from the old one.

**Tests.** `importer.AColumnDoesNotTakeTheNameOfAFieldThatMayHaveErasures`. `importer.AnErasureFollowsItsFieldToAnotherName` swapped two names, and now renames to one that its source lacks.
