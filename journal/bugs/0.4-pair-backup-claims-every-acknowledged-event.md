# `backup` claimed every acknowledged event after a loss

**Found by** reading.

**How it showed.** It printed that the backup "has all that were acknowledged" after `accept-risk` or a forced promotion.

**Cause.** The message ignored the cluster's gaps, though the manifest had them.

**Fix.** It says that the backup has all that the cluster had, and reports an open gap.

**Test.** `backup.ABackupReportsTheGapOfAnAcceptedRisk`.
