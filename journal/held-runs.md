# Held runs, later laps, and an even rate

**Problem.** At the peak a node's counters wrote about 540 bytes for each event in a steady state: 132 of the stream's runs, about 370 in two levels of merges and laps, and 36 of ids.
All three replicas merged at the same moments, as fast as they could. With the logs, that passed what their shared disk takes, and every request waited for its sync.

**Choice.** Four changes, none of which touches a format or anything that replicas must compute alike. [Counters](../docs/counters.md#held-runs) has the rules.

| change | gain | cost |
| --- | --- | --- |
| The stream's runs stay in RAM until their first merge | the stream's 132 bytes, and two synced small files for each step | about 1.5 GB of the records' memory at the peak. A restart counts 20 to 60 s more of the log, which is about 6 s at the peak by arithmetic |
| Each replica ends that merge at a cut that names it | the three write it one after another | none |
| With 4 GiB or more, a lap is due at 1.5 times the base, up to half the memory, and no second level of merges comes before it | in the model, 257 bytes become 160 | 17 runs on average in place of 8. Their filters take up to a sixteenth of the memory, and a restart reads up to 2.5 times the base in place of 1.5 |
| Laps and later merges write no faster than the stream | by arithmetic, 22 MB/s at the peak in place of about 100 | a lap of 11 GB takes nine minutes under load |

## What was measured

Three real nodes of 8 GiB took 29,000 events/s for 160 s, from a young state, on two crowded cores each. A script added up the files that appeared in each node's folder. These are single runs.

| | runs, MB | id files, MB | the three nodes' second merges, in seconds of the run |
| --- | --- | --- | --- |
| before | 1,099 on each | 131 to 188 | all in the same 6 s |
| after | 519 to 574 | 127 to 136 | 105 to 110, 113 to 119, and 120 to 126 |

The old nodes wrote 29 MB in each step, and 170 for a merge of six. So at that rate a merge saves almost nothing, since few keys recur within a minute.
About four steps were still held when the new nodes' run ended. In a steady state they write 170 MB where the old wrote 344.

Laps come too seldom for a short run, so the steady state is the policy's model, `TestAmpleMemorySparesTheSecondLevelOfMerges`. It has the peak, a base of 11 GB and a store of 32 GiB.
It assumes 120 bytes an event in the stream's runs, and that each merge saves a fifth.

| bytes for an event | the stream | merges and laps | with 28 of ids |
| --- | --- | --- | --- |
| before | 120 | 257 | 405 |
| after | 0 | 160 | 188 |
| after, with a base of 300 GB and 128 GiB | 0 | 372, from 384 | about 470, with the 97 that [ids](id-tiers.md#at-full-size) take at that size |

**So the aim of 200 is met only where the base fits in memory, and only by the model.** At full size there are three levels of merges, and an id is written eight times.

## How a restart stays right

The manifest lists the runs before the first that is held, and the tiers of ids up to the same entry. That is a state which the replica once had, so opening it needs no new code. Four rules keep it so, and each has a planted flaw.

| rule | flaw |
| --- | --- |
| The log keeps all that the saved runs lack | `held-run-frees-its-log` |
| No tier of ids is merged across the start of a held run, since the manifest may come to end there | `held-run-is-crossed-by-a-tier` |
| A lap begins, and an amendment ends, only on saved runs | `held-run-is-lapped`, `held-run-is-amended` |
| A peer copies only saved runs | `held-run-is-lent` |

Runs under 1 MiB aren't held, so most tests never hold any. Three in five of the simulator's seeds hold even the smallest, and so do about as many of the counters' property tests.

## Options that lost

| option | why not |
| --- | --- |
| Leaving young runs dirty in the page cache, where they would outlast the process | Not built. The kernel writes them after 30 s, in large operations, and their merge comes after 45 |
| Copying a held run to the disk when a manifest needs it | Not built. Readers would need a lock to change files, and the copy would hold up the stream's next step. A merge of even one run does the same with no new code |
| A first merge of 18 runs | Not built. A restart would count up to three minutes of the log again |
| Merging merged runs 16 at a time, `a7ff6375` | At full size the model wrote each byte 2.9 times in place of 3.1, with 22 to 36 runs on average in place of 14 to 23. Its test failed |
| Merging them only once there are 24 runs | 3.0 times, with 20 to 32 runs. Fewer merges leave more bytes for laps, which then come sooner |
| Later laps for all stores | A test with little memory had its reads of runs grow past its bound. So small stores keep the old rule |
| Spreading a merge by sleeping in its job | A node has five threads for such jobs, which a few shards' merges would fill. A merge now takes steps, and rests on the loop |
| Shorter times and tags in runs | Not built. By arithmetic it saves a fifth, and it needs a new format |

## Bursts

The first version held nothing while the stream was pressed. But a stream stays pressed for as long as a step takes over half the time in which its rows came, which is likely at 330,000 events/s.
It now holds its runs unless it is also two steps behind. That rate wasn't run.

At 500,000 events/s for a minute, on six cores a node, the stream got under one core and fell far behind, before and after these changes. **A burst is bound by the CPU, and holding doesn't help it.**

| single runs | `ok` in the burst | p99 in the 30 s after it, ms | cores that the host withheld then |
| --- | --- | --- | --- |
| before | 99.5% | 2.7 | 0.03 |
| with held runs | 99.6% | 8.3 | 0.32 |

In both, the stream stayed pressed for all of those 30 s, and wrote 65 MB/s on each node. It judged its time by the backlog's average rate, which was still the burst's. It now goes by the newest rows, and the burst's unmerged runs are spread like a lap.
In one run with that, the pressed threads took 0.2 cores afterwards in place of 1.5, and the stream held its runs again within 20 s. The host withheld seven cores in that burst, so its latency says nothing.
**That the nodes are calm 30 s after a burst hasn't been shown.**

## Left

- The youngest tiers of ids could be held too, which would save 12 bytes.
- A node that is stopped on purpose doesn't save its held runs first.
- Where the disk is shared, each of a node's replicas may spread 16 MiB/s however little its stream writes.
