# A restored cluster counted a carried capture in a lifetime `max` that had ignored it

**Found by** the test of returning regions, on real processes, in five runs of five. Release 0.6 wasn't tried, but it carries rows in the same way.

**How it showed.** `card_max` is by card, and `pair_max` is by card and merchant and counts only captures. A card pays 100, which is captured as 120, and then pays 110.
A week later the source has 110. A restored cluster was `ok` at 120, and its audit passed. A standby that had followed all along was `correcting` for good.

**Cause.** The capture was carried for `pair_max`, and the payment that hid it in `card_max` had expired. In its shard's log the row names only its own group.
But a backup or an export keeps no groups, so the row then counted in every feature whose fields it had.

**Fix.** The id of a carried copy ends with a tag for each other lifetime feature that would count it, and `Group.Count` leaves those out. So everywhere, a feature counts only what was carried for it.
A slim row keeps the tags too, since a feature that was added later has a group of its own in the source, and may share one in a new cluster.
The tags have since been [turned round](0.6-late-1-added-lifetime-counts-a-carried-capture.md), and name the features that count the copy.

| passed over | why |
| --- | --- |
| Carry the winner for the other group too | That key may be on another shard, and the pair's shard may never have had the payment |
| Have backups keep each row's groups | Groups differ between clusters, and an export has no place for them |
| Name the features that the copy is for | A rule that is spelled otherwise in another cluster would silently lose its rows. A tag that matches nothing only leaves things as they were |
| Tag only higher revisions | An undated retry or a differing copy can lose in the same way |

**Cost.** A row takes nine more bytes for each such feature, and a tagged slim row keeps its id. Counting an event in a lifetime group reads the length of its id once more.
Release 0.6 can't read such an id, and [refuses](0.6-last-release-misreads-tagged-copies.md) the backup or export.

**Copies without tags.** Backups and exports of 0.6 have those for good. Such a capture may have lost, or may have been its event's only copy, and no row says which. So the right maximum can't be had.
A restore or an import now tags it for the twin alone, which flags the key unless it has as large an amount anyway. That is done only for a revision whose fields are all those of other groups, of which one has a filter.
Doubting every revision would have flagged all keys of a caller whose revisions begin at 1.

**A cluster whose upgrade is unfinished** can't store tags. At first it counted such a copy as 0.6 does, since refusing its restores would stop a standby for as long as the way back is kept open.
Now a restore or an import stops at the first row that needs tags, [an orphan](../orphans.md) too, and names `upgrade finish`. A standby that has followed the backup and missed nothing goes on: it has had the winner, so its value is right or flagged.
The cost falls on a standby that loads old rounds meanwhile: a new one, one that was away for longer than the backup keeps, or [in some cases](0.6-again-4-new-lifetime-stops-an-unfinished-standby.md) one that a new feature has rewound. What release 0.6 has already counted stays.

**Left.** An import goes by its own cluster's groups, since an export doesn't have its source's. A `first_seen` or `last_seen` has no twin, and counts the copy, whose time is its event's.

**Tests.** `counters.ATipThatIsCarriedForOneGroupCountsInNoOther`, and the seeded `counters.RestoredCarriedCopiesChangeNoLifetime` and `backup.ACopyThatIsCarriedForOneGroupIsRestoredIntoNoOther`.
The earlier seeded tests had no group whose rows have another's key and a filter.
For copies without tags: `counters.ATipThatWasCarriedBeforeTheUpgradeOnlyFlagsAMaximumThatItWouldRaise`, `backup.ACaptureThatWasCarriedBeforeTheUpgradeIsRestoredOnlyAsABound` and `importer.ACaptureThatRelease06CarriedIsImportedOnlyAsABound`.
The last two also show the refusal, and `backup.AStandbyThatHasMissedNothingFollowsWhileItsUpgradeIsUnfinished` its exception.

**A mistake of the test.** Seed 7600626 of `backup.APairOfRegionsHasEveryEventOfALifetimeSinceItsSince` seemed to be this bug, and isn't. A lost region had an event's winner, and let it go before it had the feature.
Both regions flagged that gap. Once the loss was accepted, the oracle excused a lost winner only if it would have raised the value. Now it also excuses one within the gap whose loser is the value.
`backup.AStandbyThatHasMissedThePaymentMustFinishItsUpgradeFirst` is for one that had restored before, and then fell behind.
