# The end of a chain kept the gap of its forced promotion

**Found by** the test of the fixes to regions. It came with [the fix for a standby's risk](0.4-a-standbys-risk-flags-the-active-cluster.md).

**How it showed.** In a chain of three regions, the first was lost and the last promoted. The first returned, and all its events reached the last, whose values stayed `stale`.

**Cause.** An active cluster took no closed gap from a standby, since `accept-loss` there closes one too.

**Fix.** A gap notes that a final backup has closed it. The active cluster takes such a closing from a standby that has no open gap.

**Cost.** A member in the coverage, `regained_ms`. If a node of 0.4 drops it, the gap stays until `accept-loss`.

**Test.** `backup.TheEndOfAChainClosesItsGapOnlyIfTheMiddleHasRegainedAll` failed before.
