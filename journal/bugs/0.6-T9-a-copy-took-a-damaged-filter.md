# A rebuild copied a file whose filter was damaged

**Found by** the reader of changed tests, in release 0.6. `sim.ACopyTakesNoDamagedFile` had been changed to flip a byte outside the filter, and so hid the bug.

**How it showed.** With the byte at 4,100 flipped in a run or an id file, the new replica took the copy. It found the damage when it opened the file, left service, and counted its whole log. The lender was never told, so it would have lent the same file again.

**Cause.** The checks of a copied file read its blocks or pages, and left the filter to the opening.

**Fix.** They read the whole file, through the same code as the opening. An id file doesn't state the shape of its filter, so its check takes that from the loan's manifest.

**Cost.** A copy reads each filter once more. We didn't time that.

**Tests.** `sim.ACopyTakesNoDamagedFile` now has both offsets, and failed at 4,100 before the fix. `tiers.ACheckFindsDamageAnywhereInAFile` flips every seventh byte.
