# An export gave no warning once the lease had ended

**Found by** reading the code, beside the same question in `backup`.

**How it showed.** A cluster whose lease had ended exported with no `partial_features`, though another region may have taken events since.

**Cause.** The export asked only whether a standby might have been promoted while the cluster was down.

**Fix.** It also names every feature as partial if the lease had ended by the export's `as_of`. The warning no longer calls every such cause a backfill.

**Cost.** One more request, on a cluster that has a lease.

**Test.** `export.AnExportIsPartialOnceTheLeaseHasEnded`.
