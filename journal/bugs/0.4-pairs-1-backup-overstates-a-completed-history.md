# pairs-1: a backup vouched for fields that nobody had imported

**Found by** the test of pairs of regions, on real processes.

**How it showed.** A lengthened window of cards was completed with only the cards. On a promoted standby, a new feature of devices read `ok` 3 for 23.

**Cause.** For a log that has expired, a note went by each type's longest whole feature, for all fields.

**Fix.** A feature whose gap was closed vouches before that gap's end only for the fields that it reads, and only from its window's start. Exports use the same code.

**Cost.** If the closed gap was only a new field's, other fields are flagged too, unless another feature vouches for them.

**Test.** `backup.AClosedGapVouchesOnlyForTheFieldsThatItsFeaturesRead` failed before the fix.
