# callers-4, and half of callers-3: a mistyped `where` list matched nothing

**Found by** the test of callers, on real processes.

**How it showed.** `country: GB, FR`, a list with a no-break space or curly quotes, and `[True]` all passed `features check`. Their features read `ok` 0.

**Cause.** Any scalar was taken for a label, just as it was written.

**Fix.** Without quotes, a label is refused if it is a boolean with capitals, has a list's punctuation or an invisible character, or starts or ends with a curly quote. The message names the slip. This covers `not` and `reset_on` too.

We didn't mend such values in silence. A Python caller may well send the string `True`, and its working feature would then change.

**What stays.** `[GB FR]` and `[gb]` can't be told from labels that are meant.

**Cost.** A file that means such a label needs quotes around it before a node of this release starts with it. Stored definitions aren't parsed, and a backup's file quotes every label.

**Test.** `featurefile.ALabelThatIsASlipNeedsQuotes` failed before.
