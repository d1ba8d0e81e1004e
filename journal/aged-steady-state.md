# An aged node after its first minute at the peak

**Continued** in [keeping up](keeping-up.md), which has the causes that this left open.

**Problem.** Every figure for the [aged state](aged-state.md) came from runs of 8 to 30 s. A node of 2 GiB only begins to evict after 30 s.
The first run of three minutes on a quiet machine gave no figures, because the recompute was still going 55 s after the load.

| seconds | 30 | 70 | 110 | 150 | 190 |
| --- | --- | --- | --- | --- | --- |
| runs | 14 | 29 | 17 | 22 | 25 |
| the process, MiB | 1,450 | 1,819 | 1,867 | 2,037 | 2,013 |
| collections a second | 0.5 | 0.6 | 1.8 | 2.2 | 1.8 |

One node of six cores then took 150 s of the peak, while its goroutines and its CPU were sampled. It had the first two changes below.

| what was wrong | evidence | change |
| --- | --- | --- |
| Records fill the memory first, and later leave half of it to filters. Their pages stayed with the process, so the heap lost its room | the table above | Records' chunks have a region of their own. Compaction empties the highest, and free huge pages go back to the system. The process stayed at 1,700 to 1,850 MiB, and collected 0.8 times a second |
| The recompute rests whenever its core is wanted, though at the peak it needs half of one. At twelve steps behind, the runs are merged, and can then only be written again, not confirmed | the backlog above | At eight steps it rests only for a pressed stream. A job takes four steps, and not four runs. The lag stayed under 25 s for two minutes, and then rose to 55 s as the node saturated |
| The lag that a node reported only fell once the whole backlog was gone | it rose by a second each second | Each step's time is kept |
| A table's index never shrank | 4.0 million records took 490 MB, where 11.3 million had taken 631 | The evicting hand shrinks a part that it finds under half full. In a test of 6 MiB, 13,200 keys stay in place of 7,900 |
| Six runs of the stream were over half of a lap's worth, so none was merged until there were 24, while a lap took 45 s | 26 to 42 runs. Their filters took 2.0 µs an event, and reading members from many runs 1.4 | During a lap they are merged all the same |
| A filter is made for the most keys that it may get, and can then only be halved | by arithmetic, up to half of it is spare | RAM keeps only the words that its keys need, and 24 bits of a member's 32 |

In that run loads rose from 9 for 100 events to about 75, and from the 77th second some writes were refused: 96% were `ok`. The last three changes weren't timed by themselves.

## What failed

- **Merging the stream's runs also between laps.** With 1 MiB, a late stretch of load read the runs 20,000 times in place of 11,600, and a test of that failed. **Wrong guess:** that the merged runs' filters lacked room. Making merges depend on that changed nothing, and the cause wasn't found.
- **Lending the records' free pages to jobs** wasn't built. They come free in pieces of 256 KB, and a filter needs megabytes in a row.

## Where it stands

These are single runs on a quiet machine, with the release's profile and all of the above. No checked answer was wrong, and no audit followed. A star marks a starved host.

| case | s | `ok` | p99, ms | loads for 100 events | |
| --- | --- | --- | --- | --- | --- |
| `aged-tenth` | 10 | all | 2.56 | 9.5 | 18.9 µs. The whole history took 18.2 and 18.9, with an earlier build on another host |
| `aged-tenth`* | 110 | all | 22 | 27 | The recompute ended 46 s behind, and there were up to 37 runs |
| `full`* | 180 | 97.8% | | 36 | Most seconds of the first minute had 1.4 to 3 ms. Some answers weren't `ok` from the 120th. The recompute was up to 60 s behind |
| `burst+aged-tenth`*, on nodes of seven cores | 15 | 63% | | 8.9 | 315,000/s, while 3.6 cores were stolen |
| `alone+aged-tenth+uncached-ids`, patched to give the id filters three quarters of what they want | 25 | all | 21 | 8.7 | 10% of ids were looked up, and the longest call took 49 ms |
| `alone+aged-tenth+uncached@30000`, after that run, with 225 MiB for 2,254 | 20 | 36% | | 440 | Such a node has 58 MiB for its counters |

On a starved machine, a node of 330 MiB with the whole history, which is 3.3 GB, answered all of 30,000/s `ok` with its runs uncached. It loaded 43 records for 100 events, and its p99 of 40 ms says little.
So the last row's loads are probably filters without room, and not its keys.

**A node of six cores doesn't sustain the peak once it loads a key for every third event.** Batch jobs then got 0.6 to 0.7 cores and waited 0.4 to 0.6 more, and the stream waited nearly as long as it ran.
So their two shared cores are full, and no rule of pacing can bound the debt. Runs pile up, which makes every absent key and every fold dearer. Merging during laps didn't prevent that, and the collections were back at two a second by the end.

| not built | why it might help |
| --- | --- |
| Lending jobs the cores of workers that only poll | Polling took 7.9 µs an event, which is 1.3 cores |
| A member's record that says that no older run matters | A fold reads a busy member from every run, only to learn its newest bucket: 1.4 µs |
| Putting packing off while the recompute is behind | 1.3 µs on the shared cores, and its debt makes nothing dearer |
