# Two bare quotes swallow an erase list's identifiers

**Found by** the test of the fixes to files.

**How it shows.** The identifiers between them aren't erased, and the command exits 0.

**Cause.** That is valid CSV, with one long cell.

**Fix.** A list with a cell of several lines is refused, unless `--one-header` vouches for it.

**Test.** `source.TwoBareQuotesSwallowNoIdentifiers`. `AListKeepsUnusualKeys` now expects the option for such keys.
