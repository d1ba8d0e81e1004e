# A cluster that was restored from a standby's backup got a gap that neither region had

**Found by** the test of backups and exports, on real processes. Release 0.6 has it too.

**How it shows.** Dublin has a power cut as a standby. Each region is then promoted by force in turn, and both gaps close. A new standby is restored from Dublin's backup. Its values are `unavailable`, and a second restore changes nothing.

**Cause.** The gap isn't taken over from Dublin's table, as we first guessed. The restore makes it.

1. A region's table has no gap for its own events. So `Table.EndRestore` finds that nothing accounts for Dublin's term (`missedTermOf`), and opens a gap for it. The new cluster has never heard of Dublin, so that gap starts at time 0.
2. The same backup usually closes it at once. But `settleSourcesGap` leaves it open if the source has had a break since the gap's start. From time 0, every break counts, even one from before Dublin was ever active.

With the first step switched off, the gap didn't appear. Nor does it without the power cut.

**Fix.** A standby notes when it last restored an active cluster whose closed gap accounts for its own last term. At that moment it had all of its own events. So a gap that the first step opens goes only by the breaks since then.

We passed over starting the gap at Dublin's promotion. A table has only the time of its last one, and a break may have taken events of an earlier term.

**Cost.** The table has one more member, `handed_on_at_ms`. Without it, as in a backup that 0.6 wrote, the gap stays as it did.

**Test.** `backup.AStandbysBackupGivesNoGapThatNeitherRegionHas`.
