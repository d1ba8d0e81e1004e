# What stalled runs of three minutes

**Problem.** With one Go client at the peak, the median second's p99 was 1.7 ms, but that of [three minutes](timing-0.6.md#three-minutes-on-the-second-days-last-engine) was 6.7. From about second 100 on, some seconds had 94 to 210 ms.

**Result.** Two causes were found, and neither is in the nodes. One was the generator's, and is mended. The other is the virtual machine's disk, and remains.

## The generator's collection

The generator raised its collector's percentage so that no collection would come. But Go also collects every two minutes, unless the collector is off.
In a run with Go's log of collections, that one marked for 220 ms on the generator's cores, in second 118. That second had a p99 of 109 ms, and the timeline showed calls waiting in the client.

The generator makes only 2 MB of garbage a second, so it now switches the collector off (`57d8232d`). The next run had a p99 of 2.75, and 18 ms in its worst second.
That is a single run on another host. The old runs' worst seconds, 108 and 170, weren't that collection's, so some of the gain may be the host's.

## The host's disk

The slow seconds that were left came in spells of about 4 s, every 33 to 35 s. In the timeline all three nodes' logs and their jobs' writes took 6 to 35 ms at the same instant.
The guest then had under 16 MB of dirty pages, and no major faults, compaction or unusual steal.

So a small program took Velocity's place. It wrote new files directly, freed nothing, and timed synced writes of 8 KiB beside that.

| it wrote | the synced writes' p99, ms | spells |
| --- | --- | --- |
| 150 MB/s | 0.44 | no write took over 8 ms |
| 300 MB/s, as three nodes do at the peak | 4.47 | every 34.5 s, for 6 s. Nearly every write took 4 to 6 ms, and the last 18 to 35 |

Overwriting a small file was as slow as writing blocks that had long been left alone. Linux writes its cache back after 30 to 35 s, so the host probably does that with the virtual disk's file. We couldn't look at the host.
Three replicas on one such disk can't hide this from each other. At the peak 1.3% of the rows waited too long for a sync, which is just enough to set a run's p99.

## Options

| option | result |
| --- | --- |
| The jobs' steps rest for 0.6 s after a write has stalled, for a fifth of the time at most (`e35eee36`) | One run of 180 s on 10 million cards had a p99 of 1.88, and 5.8 ms in its worst second. A run of 140 s without it, with four clients and on another host, had 1.88 and 15.5. So it may trim the worst second. It was removed, since that is unproven and it adds thresholds |
| Write fewer new bytes | It would take about a third less. The write-ahead log, which reuses 200 MB, has no third to give. The rest is the shard log, runs and merges |
| Put off merges | It would only move their writes past the end of the benchmark |

## Wrong guesses

- **A node's collections.** With three nodes up and one client, they marked for 23 to 33 ms, and their seconds didn't stand out. They matter [once a node is dead](short-collections.md).
- **Leaving keys.** The spells came with `--no-leave-keys` too.
- **Fresh pages, and the checker's growth.** Page faults and the growth of memory were as usual in the slow seconds.
- **Freeing files.** No free came near the spells, and the longest took 0.9 ms.
