# A backup that went back past a switch closed a real gap

**Found by** the second test of the fixes for snapshots, on real processes.

**How it showed.** The promoted region said `ok` 21 for 26, and the old one `ok` 1 after the switch back.

**Cause.** A standby's backup noted no pause, a pause had the snapshot's term, and nothing told the old region that it had gone back.

**Fix.** A standby's pause has a place of its own, and the term is that of the open gap. A cluster that reads of its own rollback in another's gaps loads everything again.

**Cost.** That load.

**Test.** `backup.ARegionAndItsBackupMayGoBackPastASwitch`.
