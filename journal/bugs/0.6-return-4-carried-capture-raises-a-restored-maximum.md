# A restored cluster counted a carried capture in a lifetime `max` that had ignored it

**Found by** the test of returning regions, on real processes, in five runs of five. Release 0.6 wasn't tried, but it carries rows in the same way. This is fixed for rows that cluster version 4 carries.

**How it showed.** `card_max` is by card, and `pair_max` is by card and merchant and counts only captures. A card pays 100, which is captured as 120, and then pays 110.
A week later the source has 110. A restored cluster was `ok` at 120, and its audit passed. A standby that had followed all along was `correcting` for good.

**Cause.** The capture was carried for `pair_max`, and the payment that hid it in `card_max` had expired. In its shard's log the row names only its own group.
But a backup or an export keeps no groups, so the row then counted in every feature whose fields it had.

**Fix.** The id of a carried copy ends with a tag for each other lifetime feature that would count it, and `Group.Count` leaves those out. So everywhere, a feature counts only what was carried for it.
A slim row keeps the tags too, since a feature that was added later has a group of its own in the source, and may share one in a new cluster.

| passed over | why |
| --- | --- |
| Carry the winner for the other group too | That key may be on another shard, and the pair's shard may never have had the payment |
| Have backups keep each row's groups | Groups differ between clusters, and an export has no place for them |
| Name the features that the copy is for | A rule that is spelled otherwise in another cluster would silently lose its rows. A tag that matches nothing only leaves things as they were |
| Tag only higher revisions | An undated retry or a differing copy can lose in the same way |

**Cost.** A row takes nine more bytes for each such feature, and a tagged slim row keeps its id. Counting an event in a lifetime group reads the length of its id once more.
A restore or an import of release 0.6 takes a tagged id for that of another event, as it does one with a new prefix.

**Left.** A copy that was carried before `upgrade finish` has no tags until it is carried again, a longest window later. A cluster that has restored one still counts it.
A feature that is added later also counts the copies that were carried before it, though these are from before its `since`.

**Tests.** `counters.ATipThatIsCarriedForOneGroupCountsInNoOther`, and the seeded `counters.RestoredCarriedCopiesChangeNoLifetime` and `backup.ACopyThatIsCarriedForOneGroupIsRestoredIntoNoOther`.
The earlier seeded tests had no group whose rows have another's key and a filter. `counters.KnownBugACopyThatWasCarriedBeforeTheUpgradeIsRestoredIntoEveryGroup` shows what is left.

**A mistake of the test.** Seed 7600626 of `backup.APairOfRegionsHasEveryEventOfALifetimeSinceItsSince` seemed to be this bug, and isn't. A lost region had an event's winner, and let it go before it had the feature.
Both regions flagged that gap. Once the loss was accepted, the oracle excused a lost winner only if it would have raised the value. Now it also excuses one within the gap whose loser is the value.
