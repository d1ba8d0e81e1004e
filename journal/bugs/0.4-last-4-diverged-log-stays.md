# A diverged log with other definitions stays, and holds up erasures

**Found by** the test of [handing such logs back](0.4-short-4-diverged-log-deleted-unread.md), which caused the wait. Before, the log and its events were deleted.

**Cause.** The hand-back waits for the map to reach the log's version of the definitions, which nothing brings about. It also stops if [their names differ](0.4-last-1-hand-back-reads-one-field-as-another.md).

**Fix.** It waits for no version. Lost names are declared again, and rows are [translated by name](../two-histories.md).

**Cost.** A field that has since been declared as another kind is dropped. So are all lost names before `upgrade finish`, and on a standby.

**Tests.** `sim.ANewerDiskWithLaterDefinitionsHandsItsEventsBack` and `sim.ANewerDiskHandsItsEventsBackAfterAnUnrelatedRisk` failed before.
