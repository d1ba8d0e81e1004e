# B38: a recall missed an id whose first few copies had expired

**Found by** reasoning, [when the earliest copy got its name](s4-erase-5-recall-missed-the-earliest-copy.md). A test of the counters has now shown it.

**How it showed.** An id had four differing copies, and a fifth ten days later. Once the four had left the log, a recall said that the id was new, so an undated replay would have kept an erased identifier.

**Cause.** An id file lists later copies only by key, and an erasure takes the key away.

**Fix.** Each run also lists the first and the last of them under one more name. Only a recall reads that, and only as far as the first entry that still has a copy.

A list that grows with every run had been rejected, because each look-up read all of it. Ordinary look-ups don't seek this one.

**What that left.** A run's copies between those two aren't listed, which mattered while the log's start lay inside that run, and the erasure too. Files that 0.4 wrote lack the name.
We tried listing every entry under that name. It fails `ids.AnIDFileNamesOnlyTheCopiesThatKeepAChainWhole`:
one id's list grows without bound, and a recall reads all of it. Any sample leaves such a hole.

**Second fix.** A recall needs no copy, but only a time by which the id had been seen. If the id has names, and a listed copy has expired or none of its first few is listed any more, the id is older than the log.
The recall then answers with the log's start, which is before every erasure at stake.

| option | outcome |
| --- | --- |
| Judge by the tiers that the look-up had already asked | Failed the property test within 10 seeds. A look-up skips tiers that are dated after its row, so the first few seemed to be gone |
| Take fewer than four listed copies for a sign of expiry | Not built. A guest's first copy is pruned after a day, and a sound retry would then lose its identifier |
| Answer with time zero | Not built. That would also apply erasures from before the expired copy |
| **Ask all tiers for the id's two lists** | Chosen |

**Third fix.** One case was left. The earliest copy's tier has been deleted, others of the first few are in a later tier, and an unlisted copy is dated before all that are still listed. Nothing then showed that a copy had expired.
So each run that lists copies by name also lists the earliest so far under the recall's name. That entry lasts as long as the unlisted copies that it stands for. Files that 0.5 wrote lack it, until they expire.

**Cost.** Up to three entries in each run, for an id with more than four differing copies. A reader needn't know the name, so 0.4 reads these files.

**Test.** `counters.ARecallIsNoLaterThanTheFifthCopyOnceTheFirstFewHaveExpired` failed before the first fix, `counters.ARecallIsNoLaterThanACopyFromTheMiddleOfARun` before the second, and `counters.ARecallIsNoLaterThanAnUnlistedCopyOnceTheEarliestHasLeftWithItsTier` before the third.
