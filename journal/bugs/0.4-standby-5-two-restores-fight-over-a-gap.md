# Two restores into one standby fight over a gap

**Found** by the test of 0.5's fixes to backups, with three regions. Release 0.4 doesn't have it.

A standby restored both other regions' backups. One restore kept noting a gap that the other lowered, and hung without a word. The feature was `unavailable` after a promotion, in 3 runs of 3. In a second form the standby stopped following, and `promote` refused.

**Cause**, by reading and a dump of goroutines. Each restore makes the standby's gaps those of its own source, and one waits for a note that the other undoes.

**Fix.** A standby takes another standby's gaps only when that one brings it something: events, a later time or a later term. Lowering a gap now counts as a closing, so a note that was made before it is refused, and the restore then reads the backup again. It used to send the same note once more.

Taking gaps only from the source whose features it takes was the first idea. Two standbys usually have the same time, so that would have been both.

**Cost.** A pass that is overtaken is repeated after half a second.

**Tests.** `backup.AStandbyTakesNoGapFromAnotherThatIsBehindIt` and `backup.ARestoreDoesNotNoteAGapThatAnotherHasJustClosed` failed before. Both forms pass on real processes, once each.
