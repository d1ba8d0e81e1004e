# A restore's gap began too late, ended too early, and was closed by a broken pipe (K13, K14, K15)

**Found** in the list of known bugs. An earlier tester then showed each on real processes.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| K13 | A restore that was killed early left `ok` 16,384 of 60,000 for good | The note was sent once its chunk was stored | Batches take turns, in the order of the files, to tell the cluster of a restore and of tombstones, and only then are sent |
| K14 | `ok` 0 for an event that the source had dated 50 s ahead | The gap ended at the import's own time | It ends 61 s later: the limit for events, and what clocks may differ by. So does that of a field which the source hadn't declared |
| K15 | `--complete -` from a writer that failed gave `ok` 51 of 101 | The end of a pipe was taken for the end of the history | `--complete` refuses a pipe before it loads anything. Standard input that is a file will do |

**What got in the way.** Whether rows are a restore was decided at the end, by the best note in any file. That keeps a cluster's own export harmless even if it was sorted.
Deciding at the first row would have flagged a live cluster for a month. So if exported rows come before any note, the import reads ahead for one. In a pipe it can't, and takes them for a restore.

An import of the user's own records flags nothing. Its rows are ordinary writes, which count once they are acknowledged.

**Cost.** Every window waits a minute longer after a restore. A file whose note comes late is read twice up to there.

**No fix is possible** for events that the source takes after the import has ended. Take two histories with one backup and one import. In the first the source is gone, and in the second it takes one more event an hour later.
The restored cluster gets the same bytes at the same times in both, so it answers alike. In the first, the manual of the last release promises `ok` once a window has passed the restore. In the second that same answer lacks the event.
Asking the source doesn't help, since one that is cut off looks like one that is gone, and that is when backups are restored. Only the operator knows, which is why the manual says to stop the source first.
`importer.LimitARestoredClusterCannotFlagWhatItsSourceTakesLater` shows it. `--complete` with a file that isn't remains the operator's word.

**Tests.** `importer.ARestoreNotesItsGapBeforeItsFirstRow`, `importer.TheGapOfARestoreCoversEventsThatAreDatedAhead` and `importer.APipeClosesNoGap`.
`history.TheGapSinceABackupEnds` waited for a 1s window to pass a restore's gap, which now takes a minute. It waits for a gap that ends at once instead, and the second test above holds a restore's to its end.

**Since then,** [a standby](../standby.md) stays `stale` until it is promoted, and a promotion stops its source. A cluster that imports an export, or restores without being a standby, is a copy that stands alone, so the issue stays listed for that.
