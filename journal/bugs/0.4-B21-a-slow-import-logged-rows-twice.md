# On full cores, an import stalled and took the requests with it

**Found by** [the measurements of imports](../bulk-speed.md).

**How it showed.** Three nodes (`--cores 2 --memory 512MiB --shards 20`), eight busy loops and `velocity load --rate 2000` shared four cores, beside an import of 300,000 rows.

| build | the import | `ok` answers |
| --- | --- | --- |
| before | unfinished after 70 s | 32%, and none after the first 30 s |
| with [the warning for a late log](0.4-B22-many-shards-on-starved-cores.md) | unfinished after 100 s | 32% |
| with this fix too | 58 s | all |

**Cause.** An import logs its events on their home shards, and then offers the other shards their rows. A home's leader waits 10 s for that, and then delivers them itself, in case the importing node has died.
An import that has slowed down for requests takes longer. So the leaders delivered its rows, and its own offers then logged them again, unsieved.
Each of those is an old copy, at many times the cost. One node sought 90,000 ids on disk in a minute. So slowing down made more work, and that slowed it further.

**Fix.** Rows that the import sends over 7.5 s after their first home was taken go as deliveries, of which a shard logs only what it lacks.

We first took it all for plain overload, since the same cluster collapsed without an import too.
A message that prolongs the leaders' wait would also spare their deliveries. It needs a new cluster version, and a new leader would deliver all the same. A longer wait would leave a dead import's events on only some keys for longer.

**Cost.** A late offer's ids are looked up by its leader. A chunk may still wait 20 minutes at a node that is stuck.

**Test.** `sim.ASlowImportLogsEachRowOnce` logged 714 rows for 550.
