# s4-history-4: `audit` and `recompute` hung on a damaged log that couldn't be spared

**Found by** the tester who recorded histories. The last release does it too.

**How it showed.** With one node down, another's recompute met a flipped bit. That replica rightly stayed in service, and both commands then printed nothing and never ended.

**Cause.** Only progress or closing answered those who waited for a recompute. A failure once closed the store, and no longer does while the replica is needed.

**Fix.** At each tick, a store whose background job has failed, or that is retired, ends those waits with the error. A request's failed look-up doesn't, since the recompute goes on after it.

**Test.** `sim.ARecomputeEndsWithDamageThatCannotBeRepairedYet` failed before.
