# s4-erase-2: the write-ahead log forgot a file that the disk had refused to rename or remove

**Found by** a tester of erasure. After one `ENOSPC` from a rename or an unlink, `erase --wait` exited 0 with the hash still in that file. If it was the last file of the purge, or the sync after it, the command waited until a restart (s4-erase-6).

**Cause.** A file leaves the log's list before the job that reuses or removes it, and every `ENOSPC` from that job was taken for "no room for a new file".

**Fix.** `ENOSPC` is tolerated only if the attempt has left no file. Any other stops the log, as `EIO` always did. The node opens it again, which lists the folder, and starts its purge afresh.

**Sibling,** found by reading. A sweep could end while a shard log's expired files were off its manifest but still on disk: their removal was under way, had failed to open one, or had ended early at `ENOSPC` from cutting one.
`Rewrite` now reports done only once they are gone, and a file that stays stops that log.

**Cost.** After such a refusal the node takes no writes until its next check of the disk, which comes every second.

**Tests.** `wal.APurgeMissesNoFileThatTheDiskOnceRefusedToChange` and `shardlog.ARewriteIsNotDoneWhileAnExpiredFileIsOnDisk` failed before. The tester's scripts pass.
