# `features show` printed a file that `features apply` refused

**Found by** the test of guards, in release 0.6.

**How it showed.** A file of 12 KiB had 130 features that shared 256 merchant codes. `features show` printed 270 KiB. Posting the `file` of `GET /v1/features` got 400.

**Cause.** It is [the same bug](0.6-data-3-shown-features-cannot-be-applied.md) that the test of data found.

**Fix.** See that note.

**Test.** `featurefile.TheLargestDefinitionsThatAClusterTakesCanBeShownAndApplied`.
