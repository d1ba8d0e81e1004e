# Three bugs where an erasure meets packing, mending and copying

**Found by** reading the code. Each test failed before its fix.

## A sweep passed over a file that was being packed

A sweep asked the index which entries of a file have the identifier. If a draft had taken that file between two of the sweep's steps, the answer came from the draft's index, whose entries were scrubbed already.
So the file stayed as it was until the draft replaced it, and the sweep counted as done. Now only a segment's own index is asked, and any other file is read.

Test: `shardlog.ARewritingByKeyCleansTheFilesThatArePackedBetweenItsSteps`.

## A mended entry hid a row from the amendment

A mend took an entry from any peer that had amended for no more tombstones. But a peer that catches up from a swept leader has scrubbed entries before it has amended anything.
The mended replica's amendment then didn't find the row, and the erased card stayed a member: an `ok` count of 2 for 1, until the replicas were compared.

Now a replica takes no entry while it knows of a tombstone that it has yet to amend for. That costs a rebuild of the whole log when damage meets a pending erasure, as it did already once the peers had amended.

Test: `sim.AMendTakesNoEntryThatItsGiverGotScrubbed`.

## A copied record of sweeps vouched for the replica's former log

A replica's own sweep is recorded only once the folders that it has given up are gone. One that copied a peer took over that peer's record regardless.
So the erasure counted as finished beside a former log with the hash, and a folder that couldn't be listed wasn't tried again. Now the record is taken only if there is no such folder, and otherwise the replica sweeps for itself.

Test: `sim.ACopiedRecordOfSweepsDoesNotVouchForAFormerLog`.
