# A new lifetime `max` stops a standby whose upgrade is unfinished (open)

**Found by** the second test of the round's fixes, in plain use. No release had it.

**How it showed.** Two regions ran 0.7 without `upgrade finish`, and captures came days after their payments. A lifetime `max` was added, and the standby stopped following. A planned switch then failed after `demote`. The active region's restore stopped too.

**Cause.** The new feature rewinds both regions, so they read the backup again. One [orphan](../orphans.md) there needs tags, which such a cluster can't store, and so [it refused](0.6-return-4-carried-capture-raises-a-restored-maximum.md).

**Tried.** A rewound cluster that has missed nothing left such a row out, if its log still has the row, or no feature is owed it. That needs all of these:

- No window reaches the row's time.
- Each lifetime that the source had when it logged the row has counted it here, since this cluster has had the row before.
- Each later lifetime is owed nothing of that time.

A standby that went back claims nothing, so it leaves nothing out. Nor does an active region that may have had a break.

**Wrong guess.** We first looked only at the rounds that the cluster had had. But the backup reads its logs again for a new lifetime, so old rows come in a new round. A live row's arrival shows that the cluster has had it.

| passed over | why |
| --- | --- |
| Load the row without tags, as before | The standby then counts the capture, and is `ok` |
| Have `features apply` refuse | Nobody could add such a feature while the way back is open |

**Undone.** The find's script and four scenes passed. But it was a rule of many conditions that drops rows, no seeded test covered it, and [our last such rule lost events](0.6-regions-2-restored-capture-raises-a-new-lifetime-maximum.md) once a `since` moved back. The refusal loses nothing, and `upgrade finish` ends it. The commit "Mend three regressions in restores and later lifetimes" has the attempt.

By reading, that rule would still have stopped and named `upgrade finish` if some feature may be owed the row. That can be a window that the same change lengthens, a lifetime that was added a few days earlier, or an earlier lifetime whose carried copy comes in a new round.

**Test.** `backup.KnownBugALaterLifetimeMaximumStopsAStandbyWhoseUpgradeIsUnfinished`.
