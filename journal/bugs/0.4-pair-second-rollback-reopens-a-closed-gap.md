# A second rollback reopened a closed gap

**Found by** seeds 57 and 108 of `backup.APairOfRegionsComesToRestWhicheverBackupsItHasUsed`, of 200. They fail alike without [the change](../circling-events.md) that brought that test. It wasn't tried on real processes.

**How it shows.** A backup has missed events that expired, and sees a rollback. A window is lengthened, and its gap is closed. After another rollback, a restore of that backup flags the feature again. No value is wrong.

**Cause,** by reading and by the manifest. Its `lost` keeps what the backup lacked at the first rollback, and every later one takes all of that.

**Fix.** A restore leaves `lost` out if it would only reopen gaps that were closed at least as far. We didn't drop it once the log shows the same gap, since a log that keeps older events can hide the hole from a later backfill.

**Test.** `backup.ASecondRollbackReopensNoClosedGap`, and those seeds with 275.
