# B38: a recall missed an id whose first few copies had expired

**Found by** reasoning, [when the earliest copy got its name](s4-erase-5-recall-missed-the-earliest-copy.md). A test of the counters has now shown it.

**How it showed.** An id had four differing copies, and a fifth ten days later. Once the four had left the log, a recall said that the id was new, so an undated replay would have kept an erased identifier.

**Cause.** An id file lists later copies only by key, and an erasure takes the key away.

**Fix.** Each run also lists the first and the last of them under one more name. Only a recall reads that, and only as far as the first entry that still has a copy.

A list that grows with every run had been rejected, because each look-up read all of it. Ordinary look-ups don't seek this one.

**What stays.** A run's copies between those two aren't listed, which matters only while the log's start lies inside that run, and the erasure too. Files that 0.4 wrote lack the name.
`counters.KnownBugARecallMissesACopyFromTheMiddleOfARun` shows it. We tried listing every entry under that name, which passes that test. It fails `ids.AnIDFileNamesOnlyTheCopiesThatKeepAChainWhole`:
one id's list grows without bound, and a recall reads all of it. Any sample leaves such a hole.

**Cost.** Up to two entries in each run, for an id with more than four differing copies. A reader needn't know the name, so 0.4 reads these files.

**Test.** `counters.ARecallFindsALaterCopyOnceTheFirstFewHaveExpired` failed before.
