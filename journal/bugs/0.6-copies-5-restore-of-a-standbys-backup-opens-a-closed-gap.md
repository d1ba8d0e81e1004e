# A cluster that is restored from a standby's backup gets a gap that neither region has

**Found by** the test of backups and exports, on real processes. Release 0.6 has it too. It is open.

**How it shows.** Dublin has a power cut as a standby. Each region is then promoted by force in turn, and both gaps close. A new standby is restored from Dublin's backup. Its values are `unavailable`, and a second restore changes nothing.

**Cause.** The gap isn't taken over from Dublin's table, as we first guessed. The restore makes it.

1. A region's table has no gap for its own events. So `Table.EndRestore` finds that nothing accounts for Dublin's term (`missedTermOf`), and opens a gap for it. The new cluster has never heard of Dublin, so that gap starts at time 0.
2. The same backup usually closes it at once. But `settleSourcesGap` leaves it open if the source has had a break since the gap's start. From time 0, every break counts, even one from before Dublin was ever active.

With the first step switched off, the gap didn't appear. Nor does it without the power cut.

**Why it isn't fixed.** The first step exists for a cluster that has missed a whole term. Starting the gap at Dublin's promotion looks right here, but a table has only the time of its last promotion. A break may have taken events of an earlier term, and the gap would then close without them. A fix needs the source to say which of its terms its successors have had whole. A needless flag is the safer mistake.

**Way out.** Restore the active region's backup too. Its table has the closed gap, which closes this one.

**Test.** `backup.KnownBugAStandbysBackupGivesAGapThatNeitherRegionHas`, which also checks the way out.
