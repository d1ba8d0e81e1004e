# An erased identifier returns with an earlier export or backup

**Found by** an earlier round's test of erasure, on real processes. **No fix exists** for a new cluster.

**How it shows.** An export from before an erasure is imported into a new cluster, which counts the identifier again.

**Why.** The file has the same bytes whether or not anything was erased later, and the source may be gone. The new cluster has nothing else but the secret.

| looked at again | why it doesn't help |
| --- | --- |
| Rewrite earlier files | The cluster doesn't know where their copies are |
| A key for each identifier, destroyed by its erasure | The keys need a backup too, and an earlier copy of that brings them back |
| A new secret after each erasure | It voids every backup and every stored hash |
| Refuse files of some age | A file from a second before the erasure has the identifier too |

Wherever the later word exists it wins: in the same cluster, in a backup that has run since, with any later export, and now [in a forced promotion](0.4-B39-forced-promotion-lacks-erasures.md).

**Test.** `importer.LimitARestoreFromAnEarlierBackupUndoesAnErasure` is expected to fail.
