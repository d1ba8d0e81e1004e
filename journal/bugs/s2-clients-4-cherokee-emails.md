# s2-clients-4: the two cases of a Cherokee letter make two email keys (open)

**Found by** a tester, who tried 6,179 characters that have another case or form. Only these 172 failed.

**Cause.** `cases.Fold` of x/text swaps Cherokee's cases, where Unicode folds both to the capital. We checked that for U+13A0 and U+AB70. Emails are folded twice, so each stays as it was.

**Why it stays.** Mapping the small letters to capitals is one line. But the last release stored such emails under the small letters, and hashes can't be converted. After an upgrade their events would be missing from `ok` values and from erasures, even for a caller who has only ever sent one spelling.
The flag for [respelled keys](K21-upgrade-stranded-keys.md) covers only events from the first release, so a fix needs a second such date. That wasn't built.

**Test.** `intake.KnownBugTheCasesOfACherokeeLetterMakeTwoEmails` is expected to fail.
