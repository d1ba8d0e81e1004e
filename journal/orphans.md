# Orphans

**Problem.** A copy that lost to an earlier one must never count, however the winner has aged out. A log, a backup and an export each begin somewhere. A capture that came hours after its payment outlasts it by as many hours, and is then an orphan.
A lifetime feature that was there for both has the winner carried. One that is added later counted the orphan for good. We had [mended the backfill](bugs/0.6-late-1-added-lifetime-counts-a-carried-capture.md), and a test then found the same in [a restore](bugs/0.6-regions-2-restored-capture-raises-a-new-lifetime-maximum.md). An export had it too.

## The rule

A lifetime feature ignores a revision that was logged before the feature was added, if it is dated before the history's start and over an id memory before `since`.

On a lean log, the history starts where [the feature's type or key was pruned](bugs/0.6-round-2-lean-log-gives-a-new-lifetime-the-capture.md). At first the rule [spared imported revisions](bugs/0.6-round-3-consumed-capture-raises-a-new-lifetime.md). A restore [spares them again](bugs/0.6-again-5-window-turned-lifetime-drops-imported-history.md), and so does a backfill if they may be a window's history.

`Schema.MayBeOrphan` is that test, for a backfill and a restore. A backfill gives such a row no group. A backup has no groups, so `feature.Orphans` turns the row into a carried copy whose tags name the other features.
No row is dropped: windows and earlier lifetimes count it as before.

"Logged before the feature was added" is what the first attempt lacked. It makes the rule safe when `since` moves back:

| `since` moves back by | why the row comes again |
| --- | --- |
| `import --complete` | The import's rows are logged after the feature was added, so none is an orphan |
| a backup's proof that all has been carried | Whatever the source's value rests on, and was logged before the filling, has been logged again |
| a standby's keeping its own earlier time | The restore goes by the earlier of the two. During a backfill it asks the shards what that will be |

The first needed a change. A shard logged only a slim row if it had just had the same event whole, and no backup reads those. It now logs the row whole if a lifetime lacks it.

## Options

| option | outcome |
| --- | --- |
| Leave the row out | Built and undone. It lost events, and an earlier lifetime may need the row |
| Load it as a bound, which flags the key | The source has the right value, so a standby would be flagged for good where it needn't be. With timestamps as revision numbers, that is every dormant key |
| Keep a part while a later one has a revision of its times | That part has revisions of an earlier one's times, so none would ever go. Nor does it help a backup that begins between the two |
| Have the backfill log a stand-in for the lost winner | It would travel everywhere by itself. But it needs an amount that hides the capture and is no value, and a real import of the payment would lose to it |
| Go by the backup's `missed_until_ms` alone | After the logs are read again that is almost the present, and the restore kept a revision of 8 hours out of the feature. It now goes by the gaps too |

## What the seeded test found

`backup.ALaterLifetimeCountsNoLiveLoserInAnyCopy` sends late captures all the time, adds two maxima, and may import a history. It checks both regions, and a blank standby of each.

Two of its first 24 seeds had a following standby count a capture. The payment had a revision number too, and was dated just before the first entry of the standby's log, so the backfill left it out. The rewind then loaded only the capture's part again.
By reading, a log that begins after a long lull could likewise have left out revisions from after `since`. We didn't manage to stage that in the simulator.
The backfill now leaves out nothing from an id memory before `since` on.

Two of 150 fresh seeds then showed a mistake of the fix. A standby's log had a numbered payment from before it got the feature, and again from after. Its backup kept only the first, which a restore tagged, so the capture counted.
A round now tells such copies apart.

## Left

- **A revision that is dated later than its event** is no orphan by this rule, and can count in a feature that is added within those hours. The manual asks for the event's time.
  We weighed leaving out all revisions of the first id memory. With timestamps as revision numbers that is every event, and a history that is imported up to the log's start would then leave a hole.
- **An export's orphans** count in a feature that its source lacks or added later. We [tagged them there too, and undid that](bugs/0.6-again-1-tagged-revisions-leave-a-backtests-windows.md). Tagging at the import would be right, but an import may read its rows before its note.
- A backup that begins between a payment and its capture may count the capture if it was logged after the feature was added. It is from before that backup's `since`. By reading, the source then carries the winner, which mends it.
- Where a payment has a revision number too, a restore can take it for an orphan, and count a capture that was logged after the feature. That needs both to be from before the backup's `since`. No seed shows it any more.
- A restore tags nothing from the rounds before its source went back or accepted a risk, since their versions are of another history.
