# s1-backup-4: an older whole backup made a cluster forget a partial restore

**Found by** a tester of the fixes to gaps and backups.

**How it showed.** After Tuesday's backup, cut short, and Monday's, whole, `--complete` with the events since Tuesday exited 0. A card was `ok` 45 for 105.

**Cause.** Any whole backup cleared the mark of an unfinished restore, an empty one too.

**Fix.** The definitions keep the partial backup's `as_of`, and only a backup that is as recent clears the mark.

**Wrong guess.** A part that had lost both notes was first dated by its latest row. That is the earliest that its backup can be, and the mark needs the latest.
The middle of Tuesday's backup can equal the middle of Monday's byte for byte, so nothing in it tells. It is now dated by its import, and so are surplus rows beside another backup's notes.

**Cost.** The part's own backup is older than that, so importing it no longer clears the mark. Named in the command that has `--complete`, it does, since the operator then vouches for those very files, unless [the part's rows disprove it](s2-restore-4-older-backup-vouched-for.md).
A time on every exported row would have spared that, at about 40 bytes a row.

**Tests.** `importer.AnOlderBackupDoesNotMakeUpForAPartialOne`, and `importer.AnOlderBackupDoesNotMakeUpForAPartWithoutNotes`, which took over its case without notes and failed before.
