# After a return to snapshots, the backup deleted a lifetime's history

**Found by** the test of the operator's tools, on real processes whose clocks leapt.

**How it showed.** The snapshots were from before the first lifetime feature. The running backup dropped an imported payment of 300 days ago, so the manual's restore gave 5 for 900.

**Cause.** The round that started over pruned by the snapshot's features. It remembered a longer window, but not a lifetime.

**Fix.** The manifest notes the rounds that lifetimes needed when the cluster went back. It keeps them until the cluster has no gap and a retention has passed.

**Cost.** If the gap is never closed, those rounds stay. Later ones expire as usual, so the backup doesn't grow.

**Test.** `backup.ABackupKeepsTheLifetimesThatItsClusterLostWithASnapshot` fails on 0.6.
