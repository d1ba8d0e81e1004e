# `features apply` can refuse what `features show` prints

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of data, in release 0.6.

**How it showed.** A file of 10 KiB had 110 features that shared one list of 256 card prefixes. `features show` printed 283 KiB, which `features apply` refused.

**Cause.** `Rules.File` spells out the list in each feature. Stored definitions may have 384 KiB, but `featurefile.Parse` takes 256.

**Left to try.** Print a repeated list once with an anchor, or take files as large as `show` can print.

**Test.** `featurefile.KnownBugAShownFileWithASharedListIsRefused`, which is expected to fail.
