# A two-line address stopped a sound import

**Found by** the test of the fixes to files.

**How it showed.** A quoted address with a postcode was rejected, and no option loaded it.

**Cause.** [The check for bare quotes](0.4-pipes-5-two-bare-quotes-swallow-rows.md) took any line with enough commas and six digits for a row.

**Fix.** The line also needs a declared type in its place, or a time that is written like the record's own. `--multiline` turns the check off.

**Test.** `importer.ACellOfSeveralLinesLoads`.
