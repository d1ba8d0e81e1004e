# `features apply` could refuse what `features show` prints

**Found by** the test of data, in release 0.6.

**How it showed.** A file of 10 KiB had 110 features that shared one list of 256 card prefixes. `features show` printed 283 KiB, which `features apply` refused.

**Cause.** `Rules.File` spells out the list in each feature. Stored definitions may have 384 KiB, but `featurefile.Parse` took 256.

**Fix.** A file may have 512 KiB. The shown text of the largest stored definitions takes up to a quarter more than they do, if their labels are single letters.
Printing a repeated list once, with an anchor, wouldn't have been enough. A file of 250 KiB with unshared, unquoted numbers also grows past 256 when it is shown.

**What is left.** A control character in a label is shown as an escape of up to four times its stored size. It would take tens of thousands of them to pass the limit.

**Test.** `featurefile.TheLargestDefinitionsThatAClusterTakesCanBeShownAndApplied`.
