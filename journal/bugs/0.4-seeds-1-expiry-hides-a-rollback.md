# Expiry hid a rollback from the backup

**Found** by the seeded test of two regions, on 1 seed of 2,000. A promoted standby lengthened a window, and was whole without an acknowledged event.

**Cause.** The source went back to a snapshot, took an event, and wasn't backed up until that had expired. The log then began just after the backup's position, so no entry seemed to have been missed. The signature that would have shown another history had expired too, and that passed for a match.

**Fix.** A round that can't compare the signature records a lack, as for entries that expired unread. Reading the logs again would not bring them back, and would cost a whole copy.

**Cost.** If a log expires exactly up to a backup's position, a standby takes its source's gap although it has those events. That flags only a window that is lengthened later.

**Test.** `backup.ARollbackIsNotHiddenByTheExpiryOfTheEntryThatWouldShowIt` and seed 3199 failed before. It wasn't staged on real processes.
