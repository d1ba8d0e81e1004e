# The end of a chain kept the gap of its forced promotion

**Found by** the test of the fixes to regions. It came with [the fix for a standby's risk](0.4-a-standbys-risk-flags-the-active-cluster.md).

**How it showed.** In a chain of three regions, the first was lost and the last promoted. The first returned, and all its events reached the last, whose values stayed `stale`.

**Cause.** An active cluster took no closed gap from a standby, since `accept-loss` there closes one too.

**Fix.** A gap notes that a final backup has closed it. The active cluster takes such a closing from a standby that has no open gap.

**Its own test found two more.** If the lost region lacked events, and that loss was accepted on the standby, the active cluster said `ok` too (cities-2). It now heeds that region's closed losses as well.
And a region of 0.4 keeps an open gap for the active cluster itself, which held up the closing (cities-3). That one is now passed over.

**Cost.** A member in the coverage, `regained_ms`. If a node of 0.4 drops it, the gap stays until `accept-loss`.

**Test.** `backup.TheEndOfAChainClosesItsGapOnlyIfTheMiddleHasRegainedAll` failed before the first fix, and before that of cities-2. Only real processes show cities-3.
