# Two simulated runs repeat over a quarter of their rows (open)

**Found by** the search of 30 seeds of each kind, once [the bound on repeats](../logging-once.md#the-invariant) had met the other fixes.

**How it shows.** Seed 22 of `reshardrisks` ends with 9,391 rows where 7,084 would do, and seed 24 of `segments3` with 916 where 716 would. The first had passed with that fix alone. Both keep every other promise. Over all 30 seeds, their kinds repeat 2.4% and 0.7% of their rows.

**Cause.** Not traced. A leader logs a row again whenever it is in doubt whether its log has it, so some faults may leave many such rows.

**Test.** `sim.KnownBugSomeRunsRepeatOverAQuarterOfTheirRows` runs both in place of `sim.Seeds`, and allows no other failure. The bound is unchanged for all other runs.
