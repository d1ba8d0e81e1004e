# A forced promotion forgot how old the disks were

**Found by** reading.

**How it showed.** A region returned on snapshots without its backup, and was promoted by force before its restore had ended. It never regained its own events.

**Cause.** Every promotion cleared `SureUntil`.

**Fix.** Only the claim of another's final backup does. An active cluster loads its own events from that date to its promotion, and its values' age goes by that date.

**Cost.** A replaced region's age can be a minute too high until its first restore, or as much as its standby had been silent.

**Test.** `backup.ARegionOnSnapshotsThatIsForcedBackRegainsItsOwnEvents`.
