# A hand-back lost a field if the kept log's manifest was damaged

**Found** when a change to the stream's timing moved two of the simulator's scenarios onto another path. Without that change, one of them failed for 3 seeds of 14.

**Cause.** A log's state, which has its definitions, is in the manifest, and in the active file only if it has changed since that file began. With a damaged manifest and no recent change, a kept log had no definitions.
Its events were then read by the cluster's. If an accepted risk had undone a field's declaration, they were handed back without that field, and the log was deleted. The scenarios passed only because their seed left the state in the active file.

**Fix.** Without its state, a kept log takes the newest definitions among its entries. It already read them all for their tombstones.

The first fix took none if an entry was damaged too, since newer definitions could be hidden there, and older ones would pass for proof that the cluster has the earlier events.
But those are two uses. The newest that can be read now name the fields, and prove nothing. The scan also goes on past damage, where it used to miss any later tombstones.

**Left.** If the entry with the definitions is itself damaged or has expired, the log no longer has the field's name. The node's map [now supplies it](0.6-leads-20-last-writes-lose-a-field-with-the-logs-end.md). Without that too, it is a [limit](../../docs/limits.md#every-copy-of-a-fields-name-is-lost).

**Tests.** `sim.LastWritesKeepAFieldThatWasDeclaredInAnEarlierFileOfADamagedLog` and `sim.ALogWithADamagedManifestAndEntryKeepsAnUndoneField`.
