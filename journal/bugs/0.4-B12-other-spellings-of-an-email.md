# B12: erasures missed the spellings that early releases stored

**Found** in the list of known bugs. Fixed as far as spellings can be listed.

**How it showed.** Release 0.1 stored `josé@example.com` with a decomposed accent. Erasing the composed address exited 0, and left that hash. The same went for another case of Cherokee letters, in 0.1 and 0.2.

**Cause.** [An erasure took the former hash](K21-upgrade-stranded-keys.md) only of the spelling that it was given. We had judged this hopeless, since an address has any number of spellings. But keyboards give only a few.

**Fix.** It also takes the composed and the decomposed form, and every mixture of cases of up to eight Cherokee letters. With more letters, it takes each case throughout. All of these are one address today, so no other is erased.

**Cost.** One more tombstone for an email with accents, and up to 256 for each form of a Cherokee one.

**Test.** `velocity.AnErasureTakesAnEmailAsOtherKeyboardsSentItToTheFirstRelease`.

**What has no fix.**

- Invisible or full-width characters give a plain address endless spellings, and only a keyed hash of one is left. The log is the same if that event was a stranger's, so it can be neither counted nor erased, and flagging it would flag every email. `velocity.AnASCIIEmailFindsItsOtherSpellingsFromTheFirstRelease` shows it.
- An earlier release's tombstone has no address from which to make the other hashes. Such an erasure has to be repeated.

**Since fixed.** [A plain address is now `stale`](upgrades-ascii-emails-were-ok-without-other-spellings.md) for a window, and its test has become an ordinary one.
