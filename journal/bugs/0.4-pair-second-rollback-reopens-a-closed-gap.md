# A second rollback reopens a closed gap (open)

**Found by** seeds 57 and 108 of `backup.APairOfRegionsComesToRestWhicheverBackupsItHasUsed`, of 200. They fail alike without [the change](../circling-events.md) that brought that test. It wasn't tried on real processes.

**How it shows.** A backup has missed events that expired, and sees a rollback. A window is lengthened, and its gap is closed. After another rollback, a restore of that backup flags the feature again. No value is wrong.

**Cause,** by reading and by the manifest. Its `lost` keeps what the backup lacked at the first rollback, and every later one takes all of that.

**Left to try.** Nothing was tried. Give a cluster only the part of `lost` that was noted after its snapshot.

**Test.** `backup.KnownBugASecondRollbackReopensAClosedGap`.
