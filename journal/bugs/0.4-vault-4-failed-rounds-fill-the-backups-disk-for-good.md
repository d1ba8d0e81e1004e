# Failed rounds filled the backup's disk for good

**Found by** the test of backups, on real processes.

**How it showed.** Space was freed in steps, and each retry took it. A backup of 18 MiB then failed for ever on a disk of 64.

**Cause.** A failed attempt's files were deleted only once its round had succeeded.

**Fix.** A writer that finds some first stores the last manifest again under their serial, and then deletes them. If the manifest can't be written, no further attempt begins.
Deleting them at once would have been shorter, but a manifest that names them may still be on its way, from a timed-out request or another writer.

**Cost.** One more write of the manifest after a failure, and a listing at each start.

**Test.** `backup.FailedRoundsLeaveNoMoreFilesThanOne`.
