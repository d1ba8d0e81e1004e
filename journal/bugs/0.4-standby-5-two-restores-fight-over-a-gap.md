# Two restores into one standby fight over a gap

**Found** by the test of this round's fixes to backups, with three regions. Release 0.4 doesn't have it. **Open.**

A standby restored both other regions' backups. One restore kept noting a gap that the other lowered, and hung without a word. The feature was `unavailable` after a promotion, in 3 runs of 3. In a second form the standby stopped following, and `promote` refused.

**Cause**, by reading and a dump of goroutines. Each restore makes the standby's gaps those of its own source, and one waits for a note that the other undoes.

**To try.** Take gaps only from the source whose features the standby takes, and wait for no particular note.
