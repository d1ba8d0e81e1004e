# After a planned switch and a restart, no backup could clear the new region's doubt

**Found by** the test of the upgrade, in [an unreleased fix](0.6-operator-8-erasure-after-a-switch-skips-the-former-region.md). The former region was shut down during the switch. When the new one's nodes later restarted, every value stayed `stale` though its commands ran.

**Cause.** That fix notes the former region as a standby before it has restored any backup of the new term. `backup` looked out only for standbys that follow its own place, so it never looked for this one.

**Fix.** Any `backup` looks out for such a standby, in that standby's own backup, where its promotion would leave the mark.

**Test.** `roundtrip.ABackupClearsTheDoubtAboutAFormerRegionThatWasShutDown`.
