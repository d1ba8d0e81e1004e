# A restore counts a capture whose payment the backup has let go (open)

**Found by** the test of the fixes to regions, on real processes. Release 0.6 has it too.

**How it showed.** Cards paid 100, which was captured as 120 some 22 hours later. After 54 hours the cluster got its first lifetime `max`, and had 100. A new standby restored the backup and was promoted. All 20 cards were `ok` with 120, and the audit saw nothing.

**Cause.** A backup drops whole parts by their latest event. The payment's part went, and the capture's stayed for the newer events beside it. With a lifetime feature, a restore loads events of any age. [A backfill guards against that](0.6-late-1-added-lifetime-counts-a-carried-capture.md), and a restore didn't.

**Tried.** We had a restore leave out a live revision if the backup had let events of its time go, it was too old for any window, and it was from before every lifetime feature's `since`. The find's script then passed.
But the seeded test of lifetimes in two regions lost events on many seeds. A tester showed why on real processes: `import --complete` can move `since` back later, and a restore doesn't load a round twice. So an event before `since` isn't free to go. The commit "Leave a revision out of a restore if its event is gone and no feature is owed it" has that attempt, and the next one undoes it.

It also missed two scenes. An earlier lifetime feature may need the capture. And if the new feature lengthens the log, the backup reads the logs again, and no longer says that it has let anything go.

**Left to try.** The row must be loaded, and kept out of one feature or flagged there. Only carried copies have tags for that, so load such a revision as a bound, as is done for [untagged copies](0.6-return-4-carried-capture-raises-a-restored-maximum.md). Or have the backup keep a part while a later one has a revision of its times.

**Test.** `backup.KnownBugARestoredCaptureRaisesALaterLifetimeMaximum`, with all three scenes.
