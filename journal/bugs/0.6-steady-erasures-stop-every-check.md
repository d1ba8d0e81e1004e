# While erasures kept coming, no replica was ever checked (open for exports and the highest values)

Found by reading every use of `Eraser.Flagged` and `Eraser.Finished`, and then shown in the simulator. 0.6 has it too. It takes a new erasure before the last amendment has ended, which at full size is about one a minute.

| what waited for a moment with no unamended erasure | what followed |
| --- | --- |
| The audit of a replica in doubt | It answered nothing for good. A mend of its log during an erasure is enough for that doubt |
| Comparisons, and laps that replicas compare | A replica with wrong counts was never found |
| The check of resident records | Likewise |
| `velocity audit` | It waited until its caller gave up |

**Cause.** Each recounted with all the log's tombstones, and so needed runs that had been amended for all.

**Fix.** All exact runs are counted with one known set of tombstones, so the checks go by that set.

- An audit recounts the log with the erasures of its snapshot. While it runs, packing and sweeps leave the identifiers of later ones in the log (`files.Audits`). Amendments go on. A mend can't be held back in that way, so it spoils the audit.
- A resident record may rightly differ from the runs until an erasure is amended for. So such a difference counts only if it shows again after that amendment. A replica in doubt repairs itself for any difference at that second look.
- Replicas must digest at one entry, but each amendment ended wherever its replica began it. Now an amendment ends at a comparison's or a lap's entry if tombstones lie on both sides of that. The digest is the one that 0.6 makes.

| option | why not |
| --- | --- |
| An erasure that touches no row needs no amendment | Real erasures touch rows, so the checks would still starve |
| The leader holds tombstones back for a check | An erasure would take minutes to come into effect |
| An amendment for no tombstones, up to a comparison that has none before it | It would put off the first erasure after every quiet spell. That round is missed instead, and the next isn't |

**Cost.** A comparison or a lap can put an erasure's correction off by one amendment. An audit puts the sweep of later erasures off until it ends, as its hold on the former runs did already.

**What still waits.** An export fails if an erasure comes during it, [on purpose](operator-12-export-overlapped-an-erasure.md). The search for the highest values needs a moment with no unamended erasure, since it has no way to flag a key.

**Tests.** `sim.ADoubtEndsWhileErasuresKeepComing`, `sim.AuditsPassWhileErasuresKeepComing`, `sim.ReplicasCompareTheirCountsWhileErasuresKeepComing`, `sim.LapsAreComparedWhileErasuresKeepComing` and `sim.WrongResidentRecordsAreFoundWhileErasuresKeepComing`.
`export.KnownBugAnExportFailsIfAnErasureComesDuringIt` and `sim.KnownBugTheSearchForTheHighestValuesNeverBeginsWhileErasuresKeepComing` show what still waits. We tried no fix for either.
