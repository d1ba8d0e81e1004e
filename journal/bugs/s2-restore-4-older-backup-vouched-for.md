# s2-restore-4: `--complete` took an older backup for that of a part without notes

**Found by** a tester of the fixes to restores.

**How it showed.** After the middle of Tuesday's backup, `import --complete monday.jsonl since.jsonl` exited 0. A card was `ok` 55 for 105.

**Cause.** [The fix before](s1-backup-4-older-backup-cleared-partial-restore.md) replaced the earliest time that such a part's backup can have by the latest. Both are needed: the latest to clear the mark unasked, and the earliest to refuse an operator who names the wrong file.

**Fix.** The definitions keep the time of the part's latest row. `--complete` needs a backup that has a row as late, or was taken after it. The time is noted before the row is stored, so it holds after a kill too.

**Why not the former bound.** It was the latest row less 61 s, compared with `as_of`. That misses a backup which is up to a minute older, and refuses the right one if its export took long enough to pick up later events.

**Limit.** A part whose rows all predate Monday's backup may be Monday's, so there the operator's word stands.

**Cost.** While no note is known, each batch that has a later row than all before it changes the map once.

**Test.** `importer.CompleteRefusesABackupThatIsOlderThanARowOfThePartWithoutNotes` failed before.
