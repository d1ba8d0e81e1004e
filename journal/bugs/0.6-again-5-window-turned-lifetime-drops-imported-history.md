# A window that became a lifetime lost its imported history

**Found by** the second test of the round's fixes, in plain use. No release had it.

**How it showed.** A 90-day `max` had 900 from an imported history whose rows had revision numbers. It was changed to `lifetime`, which the manual says keeps that history, and was then `ok` and null.

**Cause.** [An earlier fix](0.6-round-3-consumed-capture-raises-a-new-lifetime.md) took every imported revision from before the log's start for an [orphan](../orphans.md).

**Fix.** A backfill spares an imported revision that is dated within the former windows. It also spares one from before the founding, or from before the log's start at an earlier backfill, since only an import can have brought that event.
A consumer's capture of a payment that has since expired is dated between those times, and is still left out.

A restore spares every imported revision again. It can't tell when the source's log began, and a standby that lacks the history is worse than one that counts a capture.

| passed over | why |
| --- | --- |
| Spare what is within the log's retention | It passed the finder's script only because another feature had the same key. Otherwise the retention is already the short one during the backfill |
| Spare all once an import has been complete | Most clusters have had one, and a standby doesn't keep that fact |

**Left.** An imported capture can count in a later lifetime after a restore or a rewind, and on a lean log. `backup.KnownBugARestoredCaptureThatWasImportedRaisesALaterLifetimeMaximum` shows the first.
By reading, a window that was lengthened before any event had expired can still lose the revisions between the founding and its former start, live or imported. They are from before `since`.

**Test.** `sim.AWindowThatBecomesALifetimeKeepsItsImportedHistory`. The simulator's imports had no stamp, so they weren't imported to this rule. Those of these tests now have one.
