# On full cores, an import stalled and took the requests with it

**Found by** [the measurements of imports](../bulk-speed.md).

**How it showed.** Three nodes (`--cores 2 --memory 512MiB --shards 20`), eight busy loops and `velocity load --rate 2000` shared four cores, beside an import of 300,000 rows.

| build | the import | `ok` answers |
| --- | --- | --- |
| before | unfinished after 70 s | 32%, and none after the first 30 s |
| with [the warning for a late log](0.4-B22-many-shards-on-starved-cores.md) | unfinished after 100 s | 32% |
| with this fix too, in one run | 58 s | all |

**Cause.** An import logs its events on their home shards, and then offers the other shards their rows. A home's leader waits 10 s for that, and then delivers them itself, in case the importing node has died.
An import that has slowed down for requests takes longer. So the leaders delivered its rows, and its own offers then logged them again, unsieved.
Each of those is an old copy, at many times the cost. One node sought 90,000 ids on disk in a minute. So slowing down made more work, and that slowed it further.

**Fix.** Rows that the import sends over 7.5 s after their first home was taken go as deliveries, of which a shard logs only what it lacks.

We first took it all for plain overload, since the same cluster collapsed without an import too.
A message that prolongs the leaders' wait would also spare their deliveries. It needs a new cluster version, and a new leader would deliver all the same. A longer wait would leave a dead import's events on only some keys for longer.

**Cost.** A late offer's ids are looked up by its leader. A chunk may still wait 20 minutes at a node that is stuck.

**That wasn't all.** We called it fixed after that one run, which was too soon. The test of the fixes for overload ran the scene for 45 s, and 77% of the answers were `ok`. Nearly all the rest were refused, and all nodes ended unready.
With a node killed at 12 s and started 5 s later, 77% and 73% were `ok`, against 69% on 0.4, and all without the import. No answer was wrong.

We then logged the import's rate (`internal/node/importpace.go`), with no restart. It doesn't give way, for three reasons:

1. `followTail` assumes that up to 2 MiB a second never slows requests, so it takes their slowness for the usual. The rate rose from 256 KiB to 3.6 MiB a second, after the p99 had gone from about 100 ms to between 200 and 1,300.
2. The node saw no overload in any of the 17 reviews that we sampled, while 15,238 calls were refused. Most likely the warned caller refused them itself. The pace doesn't hear that warning, nor does `Inbox.mayTake`.
3. The least rate is about 1,600 rows a second, or nearly as much as this load.

| trial, one run each | `ok` answers |
| --- | --- |
| unchanged | 83% |
| a sixteenth of the least rate | 99%, though the rate still rose to 2 MiB |
| the usual p99 isn't raised during an import | 49% |
| both | 67% |

The machine was badly crowded, and in the last two runs answers were late before the pace held any offer back. So these settle nothing, and we kept neither change.
[The second fix](0.4-press-2-import-still-fails-requests.md) followed.

**Tests.** `sim.ASlowImportLogsEachRowOnce` logged 714 rows for 550.
