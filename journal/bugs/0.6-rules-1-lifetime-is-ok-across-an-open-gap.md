# A lifetime was `ok` across an open gap

**Found by** the test of the counting rules, on real processes.

**How it showed.** After `init --awaiting-history`, or an import of half an export, a lifetime `max` was `ok` 5 for 900. Only `since` moved, in the second case into the future.

**Cause.** A lifetime that had been backfilled always passed for whole, and reported the end of its gap as its `since`.

**Fix.** `since` and the gap are two times. A gap that ends after `since` flags the value, and moves nothing. A cluster that awaits its history gives each lifetime such a gap.

**Cost.** It waits for cluster version 4. A gap from before that stays a later `since`.

**Test.** `control.AGapFlagsALifetimeAndLeavesItsSince`, and `importer.ACompleteImportDatesEachLifetimeByItsOwnTypes` for the founding.
