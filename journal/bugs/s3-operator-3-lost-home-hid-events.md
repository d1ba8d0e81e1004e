# s3-operator-3: after an accepted risk, backups and new features lacked events that an intact shard had

**Found by** a tester, on real processes.

**How it showed.** One of two shards lost all its disks, and the risk was accepted. Devices on the other still read `ok` 20. A feature that was added then, and a restored backup, read `ok` 7 to 14.

**Cause.** Exports and backfills take an event from its home, or from a shard that [doesn't know the home to have it](s1-operator-2-counted-events-in-no-export.md). A confirmation was taken to hold for good, but a home can lose its log.

**Fix.** Every accepted risk leads to a new version of the definitions. A whole event from before that version is now taken from any shard that has it. An erasure's preview had the same fault, and goes by the same rule.

**Cost.** Until those events expire, an export reads, and a backfill offers, each of them once for each of its shards.

**Limit.** An import or a delivery gives other shards only the fields that they count, and no id. Such an event can't be exported or backfilled once its home is lost, though it still counts there.

**Tests.** `sim.ABackfillTakesTheEventsWhoseHomeWasLost`, `export.ACopyWhoseHomeWasLostIsExportedOnce` and a new row in `admin.APreviewCountsAnEventWithoutAHomeOnce` failed before. The tester's script passes.
