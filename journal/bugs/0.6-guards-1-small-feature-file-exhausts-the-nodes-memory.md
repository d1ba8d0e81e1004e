# A small feature file with nested aliases can exhaust the nodes' memory

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of guards, in release 0.6.

**How it showed.** A file of 19 KiB shared a list, an item of `any` and a `where` through aliases. It was posted to `/v1/admin/features`, and wasn't refused in 47 s. Two of three nodes passed 1 GiB.

**Cause.** Nothing counts the size while aliases are spelled out. The limit on stored definitions is checked after the whole set has been encoded, and a late seat passes the request to the next.

**Left to try.** Count the bytes of values while the file is read, and stop at the limit.

**Test.** `featurefile.KnownBugAliasesAreSpelledOutBeforeAnyLimitOnTheirSize`, which is expected to fail. It uses a smaller file, and counts what reading it allocates.
