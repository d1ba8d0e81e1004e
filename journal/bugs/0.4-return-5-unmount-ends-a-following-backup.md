# A mount that went away for a moment ended a following backup

**Found by** the test of 0.5's last fixes to regions, on real processes.

**How it showed.** The command exited 1, and left a file under the empty mount point.

**Cause.** Only a command that had yet to read a manifest took a missing one for an outage.

**Fix.** A following backup waits, and each round first looks that the manifest is there. That costs one more read a round. A round that is under way can still write there.

**Test.** `backup.AFollowingBackupWaitsForAMountThatGoesAway` failed before.
