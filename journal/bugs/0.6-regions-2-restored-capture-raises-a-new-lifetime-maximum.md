# A restore counts a capture whose payment the backup has let go (partly open)

**Found by** the test of the fixes to regions, on real processes. Release 0.6 has it too.

**How it showed.** Cards paid 100, which was captured as 120 some 22 hours later. After 54 hours the cluster got its first lifetime `max`, and had 100. A new standby restored the backup and was promoted. All 20 cards were `ok` with 120, and the audit saw nothing.

**Cause.** A backup drops whole parts by their latest event. The payment's part went, and the capture's stayed for the newer events beside it. With a lifetime feature, a restore loads events of any age. [A backfill guards against that](0.6-late-1-added-lifetime-counts-a-carried-capture.md), and a restore didn't.

**Fix.** A restore leaves out a live revision if the backup has let events of its time go, it is too old for any window, and it is from before every lifetime feature's `since`. The find's script then passes.

**Left.** Writing the test showed two scenes that this doesn't reach, and both give a wrong `ok` value:

- An earlier lifetime feature may need the capture, so the restore must load it. It then counts in the later feature too.
- The new feature lengthens the log. The backup then reads the logs again, and no longer says that it has let anything go, though the logs too may have lost the payment.

Both need the restore to keep a row out of one feature and not out of others. Only carried copies have tags for that. Loading such a revision as a tagged copy is the next thing to try.

**Tests.** `backup.ARestoreLeavesOutACaptureWhosePaymentIsGone`, and `backup.KnownBugARestoredCaptureRaisesALaterLifetimeMaximum` for what is left.
