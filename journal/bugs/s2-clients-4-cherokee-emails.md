# s2-clients-4: the two cases of a Cherokee letter made two email keys

**Found by** a tester, who tried 6,179 characters that have another case or form. Only these 172 failed.

**Cause.** `cases.Fold` of x/text swaps Cherokee's cases, where Unicode folds both to the capital. Emails are folded twice, so each stayed as it was.

**Fix.** Cherokee's small letters become capitals after the folding. An erasure also takes the hash that the second release gave the spelling, beside the first's.

**Wrong guess.** We first left this open, believing that the second release's events would need a date of their own to be flagged. But the date for [respelled keys](K21-upgrade-stranded-keys.md) is that of the upgrade from either release, and it flags every email beyond ASCII.
On real processes, after an upgrade from the second release and after a restore of its backup, capitals, small letters and a mixture all read `unavailable`.

**Cost.** Erasing such an email takes up to three tombstones. It misses a mixture of cases that an earlier release stored and that it isn't given.
An earlier release's tombstone for small letters doesn't cover the new hash, so a replay or an import of raw records would bring that email back. A mark can't be converted, so the upgrade step is to repeat such erasures.

**Tests.** `intake.TheCasesOfALetterMakeOneEmail` failed before. `velocity.ACherokeeEmailThatTheSecondReleaseKeptInItsCaseIsFlaggedAndCanBeErased` fails with the folding alone.
