# A backlog expired while some live calls failed for a cause of their own

**Found by** a test of the changes to resends, on real processes. Release 0.6 didn't have it.

**How it showed.** A fifth of a proxy's live events had a wrong clock, or a timeout of 1 ms. Its 3,000 kept events drained at four a second beside an idle cluster, and 2,761 expired.

**Cause.** Every failure of a live event halved the pace and lowered its floor, even one that the proxy had refused by itself.

**Fix.** Only a call that was shed or timed out counts, and only if its timeout could be met at all. The rate also has a floor that follows from the backlog. See [the pace of resends](../pacing-resends.md#giving-way-only-where-that-helps).
A shard that stayed down had a like effect, since each failed round began the pace anew. Now that takes 2 s without a stored resend.

**Cost.** A cluster with little room gets the floor's resends even while live calls time out.

**Tests.** `client.NoKeptEventExpiresBesideFailuresThatHaveOtherCauses`, `client.ABacklogDrainsWhateverElseIsWrong` and `client.EvenAnUrgentBacklogGivesWayToNodesThatShedIt`.
