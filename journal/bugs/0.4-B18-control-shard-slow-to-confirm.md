# The control shard confirms no change on a full machine (open)

**Found by** the whole test suite. [The first entry](control-shard-slow-to-confirm.md) says how it showed.

**Full cores alone didn't repeat it.** Three nodes (`--cores 2 --memory 512MiB --shards 20`) shared four cores with the rest of this table. We timed `velocity shards N --no-wait`, for 21 and 20 in turn.

| beside | each command, in seconds | the mean sync of the write-ahead log |
| --- | --- | --- |
| nothing | 0.2, 0.2 | 1.4 ms |
| 32 busy loops | 0.7, 0.6, 0.7, 0.7 | 5.1 ms |
| `velocity load --rate 50000` | 0.8, 0.6 | 2.4 ms |
| both, which left a node 19% of a core | 1.0, 1.4, 1.9, 1.6 | 8.0 ms |

All succeeded. We didn't fill the disk's queue, which the failures had. This build also has [the fix for many shards](0.4-shards-3-many-shards-never-recover.md), and we didn't run 0.4 beside it.

**To try next.**

- Repeat that with slow syncs. `ChangeMap` in `internal/node/current.go` waits for a commit, and then for one or two proofs, each of which waits for a majority to save. An attempt has 3 s, and the next starts from nothing.
  So syncs of a few hundred milliseconds may fail every attempt though each round advances. If so, let an attempt go on while the next node is asked. The simulator's `Delay(host.Urgent, ...)` can stage it.
- Log the control shard's terms. On starved cores [other shards went through up to 14 in 40 s](0.4-B17-a-starved-move-copies-again.md).

**Test.** None, since nothing shows it yet.
