# Without a control majority, a pipe stopped 20 s after an expired row

**Found by** the test of [the first fix](0.4-loading-5-expired-row-stalls-a-pipe-without-the-control-shard.md); no release had it.

**How it showed.** The count stopped at 186 of 602, and the command said nothing.

**Cause.** The batch with the expired row waited for its note. Results are collected in order, so 128 batches piled up behind it, and then reading stopped. The first fix's test sent only one later row.

**Fix.** Notes are sent beside the rows, and tried for as long as the import runs. A batch waits a second for its note, so on a healthy cluster the gap still comes before its rows. After `--wait` the command says that a note is outstanding. Its end still fails unless the cluster takes the gaps.

**A second bug in the same code.** Each note had all the gaps so far, and so did the last. A pipe that stayed open past `import --complete` or `accept-loss` so opened the gap again, for a whole window. A note now has only new gaps. The last repeats the others only if none was closed meanwhile, or a risk was accepted, which may have lost them.

**Cost.** An import that is killed while the control shard is away has stored rows that follow an expired one, without the gap. Release 0.4 did so on any kill. Without that shard, a batch still takes about 2 s, since it asks there first for the features.

**Tests.** `importer.LaterRowsOfAPipeDoNotWaitForTheNoteOfAGap` and `importer.APipeDoesNotReopenAGapThatWasClosed`.
