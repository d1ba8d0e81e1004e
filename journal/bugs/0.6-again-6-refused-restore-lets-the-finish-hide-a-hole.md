# A restore that hadn't ended let `upgrade finish` hide a hole

**Found by** the second test of the round's fixes, on real processes. No release had it.

**How it showed.** Release 0.6 had promoted a region [with a hole](0.6-leads-4-standby-keeps-a-hole-from-before-the-finish.md). Its finish was refused and named a restore, which was refused and named the finish. That then flagged nothing, and a card with 10 events was `ok` 1.

**Cause.** A restore rewinds the positions before it loads anything, and the finish took the rewind for the filling. A restore that was killed or still running did the same.

**Fix.** The finish also wants a restore to have ended since the last rewind. A rewind clears each position's count of erasures, and only the end of a restore notes it, so no format changes.
The refusal now names `--yes` for a restore that is refused.

Checking the backup's tags before the rewind would have mended only the refused restore.

**Cost.** A change of features can rewind too. Such a region must then restore once more before it finishes.

**Test.** `backup.ARestoreThatHasNotEndedHidesNoHoleFromTheFinish`.
