# A standby that retired shards stopped following

**Found by** the test of 0.5's last fixes to regions, on real processes.

**How it showed.** Its age rose a second each second, and a planned switch left no active region for 32 to 81 s. Release 0.4 has it too.

**Cause.** A leader takes a move's rows before a restore's, and up to a far longer backlog. Nothing paces a move on a standby, so the backlog never fell far enough.

**Fix.** On a standby, a leader takes no such rows while a restore's have waited a tick. In one run of the find the age then stayed under 3 s, and the switch took 3 s. The cost is that a move or a backfill gets little done while a restore catches up.

**Test.** `sim.AStandbysRestoreDoesNotWaitForAllOfABackfill` failed before.

**Later: imports on an active cluster.** One of 50 rows had taken 25 to 30 s beside a shrink, for the same cause. Backfills and imports now take turns at a leader, so neither starves the other.
`sim.AnImportGetsItsTurnAmongBackfillsThatTakeAllTheRoom` shows it. We didn't time that import again on real processes.
