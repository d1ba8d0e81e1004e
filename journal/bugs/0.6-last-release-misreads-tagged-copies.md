# Release 0.6 took a carried copy with tags for another event

**Found by** reading, as a cost of [the tags](0.6-return-4-carried-capture-raises-a-restored-maximum.md).

**How it showed.** To 0.6, only `velocity:carried:` and a hash is a carried id. Its `restore`, `import` and `backtest` hashed any other as the id of a new event. So a copy that had lost would count, beside its winner.
A cluster whose upgrade was unfinished also stored such copies from this release's commands, though its nodes of 0.6 count them otherwise than the rest.

**Cause.** Backups and exports kept their version, and only a cluster that had finished its upgrade refused the last release's commands.

**Fix.** A backup of a cluster at version 4 with lifetime features has format 4, and such an export's note has version 3. The `restore` and `import` of 0.6 refuse both, and name the format.
This release refuses to load them into a cluster whose upgrade is unfinished. A node refuses such an id too, for rows that come without a note.

We passed over spelling the ids as 0.6 does for such a cluster. A correction would then lower its bound, and a loser would count in every feature.

**Cost.** With lifetime features, a region loads no events from the other between that one's `upgrade finish` and its own. It still takes erasures and features, and a following restore keeps trying.

**Left.** The `backtest` of 0.6 reads no version, and takes such a copy for an event of its own. It refuses only a note that it calls damaged, which would name the wrong cause, also in its `import`. This release's checks the version.

**Tests.** `backup.ABackupWithTaggedCopiesIsRefusedUntilItsReaderHasFinishedItsUpgrade` and `importer.AClusterWhoseUpgradeIsUnfinishedRefusesTaggedCopies`. The real binary of 0.6 refused such a backup and such an export.
