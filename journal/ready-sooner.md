# Where a returning node's time goes

**Problem.** On the deep state, a node that was away for a minute at 114,000 events/s was ready after 52 s. The aim is 15 s, at the peak.

**Result.** It is missed. At the peak such a node was at the end of its skim after 50 s, with its six cores full. Two small changes came later. With those, it was ready 25 s after an absence of 15 s.
Release 0.6 wasn't timed at the peak. With only the first change below, the node had loaded two fifths of its keys after 50 s.

## Measuring

Three nodes of six cores shared a disk, with 60 million cards, and four Go clients sent 169,000 events/s. The leader was killed, and started again. We sampled its metrics each second, and profiled its cores.
All figures are single runs on a quiet machine. The two long ones were stopped 50 s after the start, before the node was ready. Every answer was `ok`, and none was wrong.

The base has 208 million keys. A replica leaves a third of them to its peers, and so loads 137 million.

| build | away | reached the log | keys loaded | at the end | the callers' worst second meanwhile |
| --- | --- | --- | --- | --- | --- |
| shipments | 60 s | 36 s | 53 million by 50 s | 31 runs, and about 20 s of loading left | 79 ms |
| and large steps, and loading beside the skim | 60 s | 39 s | all by 33 s | at 50 s the stream had no row left | 31 ms |
| and left keys skipped, and no merge | 15 s | about 10 s | all by 21 s | **ready after 25.4 s** | 12.5 ms |

The second run used 271 s of CPU. These shares are estimates from its profile.

| part | s of CPU |
| --- | --- |
| folding 19 million rows, and a merge | 90 |
| scanning the base, and putting keys in the tables | 60 |
| the loop, of which about half polls | 45 |
| adding the skim's runs to the loaded records | 35 |
| the first touch of 10 GB. It took 2.5 s for each, probably since the host had to supply the pages too | 30 |

Opening the files and skimming the node's own log took the first 3 s. The heap's room was touched within those, so nothing waited for it.

**The limit.** The node must fold the 10 million rows that it missed, at about 4 µs each, and scan 208 million keys, at about 0.3 µs. That is 100 s of CPU, before any page fault.
New rows take 0.7 cores meanwhile. So this design needs at least 19 s on these cores, and 15 s needs another: records that outlive the process, or a copy of a peer's runs.

## Changes

| found | change | its own gain |
| --- | --- | --- |
| Each of eight shares went through every record twice. The lists were garbage, the workers got 512 records for each trip through the loop, and each part of a table grew by steps | A job packs each share's records apart, in memory that is used again. An idle store hands over 256 KiB at a time, and sizes a part at once | With 15 million cards on crowded cores, ready after 9 s in place of 29, and 27 s of CPU in place of 54 |
| Steps of 32 MiB left a run every half second. Merging those, and asking them, took the skim to about 9 µs a row. Their writes went to the disk that the others share | Steps grow with the skim, up to what the memory allows. Up to 16 of its runs stay unmerged | A replay of 22 million rows took about 4 µs for each. It had no base and no peer, so that flatters it |
| A skim keeps only about four of six cores busy | The keys are loaded beside it, once the lag is under a microsecond for each record in the runs | The cores were 95% busy. Not timed by itself |
| A member's hash doesn't name its worker, so each share looked up every member of the newer runs | A store that will load its keys anyway drops all its records first, and then skips the members | Not timed by itself |
| The left keys were added up, packed and then ignored | The scan passes over them | Three nodes started in 17.2 s, against 18.5 and 20.6, which is within the noise |
| With a round trip of over 2 ms, appends never grew, and each earned a rest of a round trip. On separate machines a node got 29 MB/s | A heartbeat ahead of each append measures the round trip, which the pacer leaves out. Every release echoes it | In a test at 3 ms, 29 MB take 0.2 s in place of 0.65. Not timed on a real network |

**What they cost.** A key that becomes regular during an absence that is short enough for the early load isn't loaded ahead, so its first request reads it.
A skim may hold up to a sixteenth of the memory in rows, as before, but no longer stops at 64 MiB. A request that ends a skim must wait until those are folded.

**It is open whether loading early is best.** Adding the newer runs afterwards costs about 15 s more CPU than merging them into the one scan would, and it fills cores that were idle. By arithmetic the two orders are within a few seconds.

**Wrong guess:** that loading was most of the time. At the peak the skim was, since it gained only 350,000 rows a second on the log.

## Left

- Jobs could build whole parts of the tables, which the workers would only adopt. That would save a copy and the trips between cores, and perhaps a third of the loading.
- Nothing is loaded while a node skims its own log, though half of its cores are idle then. That log is longer now that the youngest runs stay in RAM.
- The loop polls while the jobs want its core.
