# B47: part of a cluster's own export flags every feature (open)

**Found** in the list of known bugs. No value is wrong, and `accept-loss` ends the flags.

**Cause.** Exported rows name a secret, and no cluster. A part of the cluster's own export so has the bytes of a part of another's, which is a restore that lacks rows. Only the totals in the last row tell them apart.

We worked through these, and built none:

| design | why not |
| --- | --- |
| Trust an own first note without the totals | It [hid another cluster's rows](s3-import.md), and a card read `ok` 40 for 100 |
| Let a whole own export close the gap later | The map keeps only the part's time, so it would close another cluster's gap too |
| Name the cluster in every row | Release 0.4 rejects such rows, users' tables gain a column, and no export that exists today is helped |
| Take rows for the cluster's own if it has them all | This is left to try. It needs a look-up of whole copies on their shards, before the first row is stored. Today's asks only about amounts, and a pipe would have to wait for its end |

**Test.** `importer.KnownBugAWholeOwnExportLeavesTheGapOfItsPart` is expected to fail.

A later reading of the look-up left it unbuilt. `inspect.Outranked` could lend its probes of ids and times, but an exported row may be too old for any counter, so only a scan of the logs would find it.
It would also let part of another cluster's backup pass unflagged wherever both had taken those events, and that trades a needless flag for a wrong `ok`.
