# With one node down, a full disk and a restart left the shard down

**Found by** the test of the core under faults.

**How it showed.** One node was dead. A second one's disk filled, so that a write of its log failed, and the third was restarted. After there was room again, both waited for the dead node or for `accept-risk`. That happened in three runs of three. Without the restart, the shard served 2 s after there was room. Release 0.5 does the same.

**Cause.** By reading, the full node opens its log again at its saved commit index, which is below what it had applied. So it may not serve until a leader has committed those entries again, and that needs the restarted node's vote. But `role.confirm` lets the restarted node vote only on the word of a peer that serves. Each waits for the other.

**Fix.** A restarted replica also takes the word of a peer that has kept its seat and has been confirmed itself, though that peer doesn't serve just now.

**Why that is safe.** The word is only that the replica's seat hasn't gone on elsewhere. That would have taken markers from a majority, and a peer saves the new incarnation before it writes its marker. So it still knows of it after opening its log again.
A peer whose own folder may have been left behind is unconfirmed, and still doesn't count. One that has lost its proof comes back under a new Raft id, and doesn't count either.

**Cost.** None. The beats had both facts already.

**Tests.** `sim.AShardServesOnceAFullDiskHasRoomThoughItsPeersRestarted`, with three seats and five. `sim.RuleFoldersThatWereLeftBehindMakeNoMajority` guards the other side.
