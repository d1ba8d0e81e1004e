# s1-backup-1: after a restore, `--complete` vouched for fields that no feature read

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** Records without `device` closed a restore's gap, truthfully, since nothing read that field. A feature by device that was added later was `ok` 5 for 25. So it was after `accept-loss`.

**Cause.** A restore's gap is one of event types. Closing it moved the type's time back, and looked at a field's own gap alone. But an event that is missing lacks every field.

**Fix.** What remains of a type's gap is kept for each field that no feature read that far back.

**Cost.** After `--complete`, a new feature on a field that nothing read waits for its window, even if the files had the field. Apply it first, or run the command again.

**Test.** `feature.ClosingAGapVouchesOnlyForWhatFeaturesRead`. Two of its cases had required the wrong result, and now require the wait.
