# A backfill stalled a restore of rows without notes

**Found** as a tester's lead, and shown by a test.

**How it showed.** A change of features began while such rows loaded. The import stored no more, and stopped after `--wait`. No value was wrong.

**Cause.** The cluster is [told of each later row](s2-final-1-interrupted-import-forgot-undated-rows.md) before it is stored. That note has the restore's gap, and a gap waits for any backfill, since it may need a change of the definitions.

**Fix.** A note says that its run's first is in force. While that restore is still listed, every coordinator flags everything, so the note needs no change and doesn't wait.
Leaving the gap out of such notes was rejected: after an `accept-loss` in between, one would list the restore again without any coordinator having to hear of it.

**Limit.** An export's own notes and the end of a restore still wait for a backfill, as the manual says.

**Test.** `importer.ABackfillHoldsBackNoRowsOfARestoreThatHasBegun` failed before.
