# A backtest gave late live events no values

**Found by** the test of the last fixes to imports.

**How it showed.** A cluster with `id_memory: 30d` served 1, 2, 3 and 4. A backtest by a file without that line gave three nulls and 4, and said nothing.

**Cause.** [Imported rows](0.4-pipes-9-imported-history-sees-the-future.md) were told by the backtest's id memory, not the source's.

**Fix.** The export's note has the source's, and the backtest goes by that. It also prints how many rows got no values.

**Limit.** Where no note has the setting, as in 0.4's exports of a cluster that set it, the feature file's stands in. Assuming the greatest would let imported rows see the future.

**Test.** `velocity.ABacktestTellsLateEventsByTheIDMemoryOfTheirSource`.
