# `import --resume` vouched for rows that the cluster had lost (operator-5)

**Found by** an earlier tester. Two disks were lost during an import, and the risk was accepted. The resumed import reported 80,000 rows, and the card was `ok` 63,616.

**Cause.** A checkpoint was named after the cluster's id, which an accepted risk doesn't change.

**Fix.** The name also has the map's `resumed`, and the version of the definitions that last granted a shard's plea. One or the other changes with every accepted risk.
The definitions' own version would have done, but then a restore's own gap, or any change of features, would have thrown the checkpoint away.

**Siblings.** An import waits two minutes for a shard, so a risk can be accepted while it runs, with no checkpoint involved. It now compares the two values at its end, before it closes
any gap, and exits 1 if they changed. So does an export, whose shards would be of two histories.

**Cost.** One more request at the end of each import.

**Tests.** `importer.ACheckpointDoesNotOutliveAnAcceptedRisk`, `importer.AnImportThatOutlastsAnAcceptedRiskFails` and `export.AnExportIsOfOneMomentOrFails`.

**Three holes in that,** found by reading.

- The map learns of a data shard's risk only when the control shard grants its plea. An import that ended before that saw nothing. Its last view is now proven by every data shard, and one that resumes proves none until the map says so. So an import can't succeed while a shard is down.
- An import that was stopped, as one from a pipe always is, reported its rows as loaded without looking.
- A restore said that its backup was whole before it looked. `restore` had the first and the third too.

`importer.AnImportThatEndsBeforeTheMapHasAnAcceptedRiskFails` and `AnImportThatIsStoppedTellsOfAnAcceptedRisk` failed before.
