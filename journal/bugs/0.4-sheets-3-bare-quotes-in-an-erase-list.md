# Two bare quotes swallow an erase list's identifiers

**Found by** the test of the fixes to files.

**How it shows.** The identifiers between them aren't erased, and the command exits 0.

**Cause.** That is valid CSV, with one long cell.

**Open.** No fix was tried. Refusing a cell over several lines should do.

**Test.** `source.KnownBugTwoBareQuotesSwallowAListsIdentifiers`.
