# An export kept a failed replica closed (reader-6)

**Found by** an earlier tester. After one failed sync, a replica was still closed 45 s later, and came back when the export's pipe was read.

**Cause.** Files are opened again only when nothing uses the former ones. The export's thread held them while it waited to write to its receiver, and no read of the log noticed a closing.

**Fix.** Closing ends every read of the log at its next entry, a backfill's and a repair's too. An export hands full frames to the goroutine that writes, and stops waiting for it when the replica closes. The receiver gets the reason once it reads on.
An export of events also lets go of the runs, which it never read, and which stayed on the disk through merges and held up sweeps.

**Not taken.** Opening the new files beside the old. A run that is released late removes its file by name, and the new opening may have used that number again.

**Cost.** The export fails, and must be run again. A sweep that is rewriting the log's files still ends that pass before the replica reopens.

**Test.** `server.AStalledExportDoesNotKeepAReplicaClosed` hangs without the interruption. At first it passed anyway, since the reading thread hadn't yet come to wait.
