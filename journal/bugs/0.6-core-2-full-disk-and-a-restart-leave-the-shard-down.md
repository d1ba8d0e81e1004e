# With one node down, a full disk and a restart leave the shard down (open)

**Found by** the test of the core under faults.

**How it showed.** One node was dead. A second one's disk filled, so that a write of its log failed, and the third was restarted. After there was room again, both waited for the dead node or for `accept-risk`. That happened in three runs of three. Without the restart, the shard served 2 s after there was room. Release 0.5 does the same.

**Cause.** By reading, the full node opens its log again at its saved commit index, which is below what it had applied. So it may not serve until a leader has committed those entries again, and that needs the restarted node's vote. But `role.confirm` lets the restarted node vote only on the word of a peer that serves. Each waits for the other.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. The word of a peer whose own confirmation has lasted might count, though it doesn't serve yet.

**Test.** `sim.KnownBugAFullDiskAndARestartLeaveAShardDown`. The same scene serves if no node is restarted.
