# Half of a backup was restored as if it were whole (operator-14)

**Found by** an earlier tester, who killed an export after 10,000 of 20,000 lines. With `--complete`, the card was `ok` 10,000.

**Cause.** Nothing marked an export's end.

**Fix.** The last row has the note again, with a total, and the first row's note promises one. An import adds up the exported rows of all its files, and closes no gap unless they match the totals.
Both formats do it that way, so a backup that is converted from one to the other keeps its proof.

| what a count alone would have missed | what tells |
| --- | --- |
| One part of a split backup is named twice, in place of another | the total has a sum over ids and times, in any order |
| Both ends are gone | both releases always wrote a note, so rows without any are no whole backup |
| A selection by `--id-prefix` | its note says so |
| The usual restore: the backup, and then `--complete` with the events since, in a second command | the cluster remembers that a restore has begun, until one ends whole |

The last was the hard choice. Exit status 1 for any partial backup would have stopped that script too, but the manual allows backups to be split and filtered.
Remembering also covers a restore that was killed. Any whole backup clears it, since a second, better backup is the natural remedy.

**Cost.** A backup that is imported in several commands can't be shown to be whole, so `--complete` then needs it again in one, or `accept-loss`.
A backup of an earlier release has no total, and is trusted if it has its note.

**Tests.** `importer.OnlyAWholeBackupClosesItsGap` and `importer.LaterRecordsDoNotCloseTheGapOfAPartialRestore`.
`importer.AnExportThatLacksANetworkLeavesItsFeaturesWaiting` closed a gap with rows that had no note, so its file was given one.
