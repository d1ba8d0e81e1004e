# `promote --yes` skipped a lease that the backup named

**Found by** the test of leads from reading. The lease's own journal had listed it.

**How it showed.** The lease was turned on after the standby's last restore. A forced promotion read and marked the backup, and didn't wait. For 13 s the old region said `ok` 1 for a card with 6 events.

**Cause.** The promotion went by the standby's map, and only a restore copies the lease there.

**Fix.** It reads the backup first, and takes a lease that either names. A missing `lease.json` is then an error too. It also records the lease before the cluster becomes active: a command that was killed between the two steps left an active cluster without one.

**Cost.** One more read of the manifest. If that fails, no mark is tried, so a store that hangs costs the same 2 s as before.

**Left.** A standby that has never heard of the lease, and can't read the backup, has nobody to ask.

**Test.** `backup.APromotionTakesALeaseThatOnlyTheBackupNames`.
