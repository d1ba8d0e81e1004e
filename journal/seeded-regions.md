# The seeded tests of two regions find six of 0.4's bugs

A random test proves little unless it finds known bugs without being told of them. The first mix, in `pair_test.go`, failed nearly every seed on 0.4, but only two failures had been traced.

## Tracing

A failing history has up to 60 steps. Leaving out one at a time, while each keeps its own random numbers, cuts most to under six. Of the 23 that failed among seeds 0 to 23, 17 needed a rollback. So that one bug hid the rest.

| option | outcome |
| --- | --- |
| More seeds | No seed could reach a late forced promotion, another kind of field or a large file |
| More kinds of step in every history | Two more bugs showed, and two kinds of step then ended 17 of 24 histories |
| Each seed draws 12 of the 32 rolls, and makes only those | Chosen, in `widerpair_test.go`. The first mix keeps its steps and seeds |

Both mixes now also require that a switch keeps the features.

## What they find on 0.4

The first fails 29 of its 30 seeds, and the wider 19 of 24. All these are among the seeds that CI runs.

| bug | wider seed | failure | what is left of the history |
| --- | --- | --- | --- |
| [backup-1](bugs/0.4-backup-1-new-standby-flags-its-source.md) | 0 | the active region's feature is no longer `ok` | drop a type's only feature, restore into a new standby, add it again, restore the standby's backup |
| [backup-3](bugs/0.4-backup-3-skips-events-after-a-snapshot.md) | 13 | an `ok` feature lacks an event | go back to a snapshot, and restore the cluster's own backup |
| [backup-7](bugs/0.4-backup-7-switch-undoes-a-change-of-features.md) | 19 | the switch changed the features | change features, and switch while the standby's keys move |
| [backup-9](bugs/0.4-backup-9-forced-promotion-marks-own-backup.md) | 5 | both regions are active | switch, and force the former region back before it has restored |
| [backup-10](bugs/0.4-backup-10-leftover-field-stops-the-standby.md) | 1 | "field country can't change from label to integer" | declare `country`, and switch to a new standby |
| [rules-2](bugs/0.4-rules-2-backup-cannot-be-restored.md) | 11 | "a feature file can be at most 256 KiB" | add ten features that share a long list, back up, restore |

Seeds 15, 1 and 18 of the first mix show the first three too. Seed 15 passes if the standby starts with its source's file, as that bug's control does.

**A wrong guess.** Seeds 11 and 20 of the first mix shrank to a killed restore and a needless flag, which reads like backup-4. Both also fail without the kill, so they aren't counted.
No failure was traced to backup-2, 4, 5, 6 or 11. The others need an outage, an import or `explain`, which these tests don't have.

To repeat this:

```sh
mkdir ../old && git archive edd8ea7c | tar -x -C ../old
git show 8fb9d9d5:internal/ops/history/backup/testdata/pairs-on-0.4.patch | patch -p1 -d ../old
go test -C ../old ./internal/ops/history/backup -run TestAPairOf
go test -C ../old ./internal/ops/history/backup -run 'TestShrink/^1-13$' | grep SHRUNK   # 0- for the first mix
```

The patch changes only tests and their nodes in memory. A seed doesn't fix every outcome on 0.4: seed 20 of the first mix has failed in two ways.

## What they find today

Seeds 2,000 to 3,999 of the first mix found [a hidden rollback](bugs/0.4-seeds-1-expiry-hides-a-rollback.md), and 120 of the wider [a standby that stops](bugs/0.4-seeds-2-large-change-stops-the-standby.md).
The wider mix first blamed the standby for changes that a source would have refused too. Its source now keeps to that limit.

A third mix, in `snapshotpair_test.go`, returns a region on snapshots after a forced promotion, and runs its commands in any order. It found [a region that vouched for what it had lost](bugs/0.4-pair-region-on-snapshots-drops-the-gap.md).
It checks every step for wrong values. It allows new flags between a rollback and the last acceptance of the loss, since the regions are still learning of it.
After the fixes, 400 of its seeds pass, and 300 of each other mix.
