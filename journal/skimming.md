# Catching up by the stream alone

**Problem.** A node that was away counted every row that it had missed on the request path, with its id check and cold loads, and then again in the stream.
At the peak, being ready within a quarter of the time away takes 850,000 rows/s. Three workers at 10 µs a row give 300,000.

## Options

| way | outcome |
| --- | --- |
| Only a store that has just been opened skips the request path | Not built. A paused node would have to lose all its records |
| Wait for the stream, drop the records, and count the unlogged frames again | Not built. Reads, recalls and corrections that came meanwhile would each need a queue |
| **Skim, and end it with a reset** | Chosen. A reset takes its place among the commands at once, so anything may end the skimming at any time |

The reset drops what the new runs' own filters name, and what had changed just before. It replaces the records that the rows still in RAM touch. The id index starts again from those rows.
That costs a pass over the resident records, so a node with many must be further behind before it skims. It ends cold, so each further round needs twice the lag, or it might never end.

Skimming starts only when no touch waits. One that did could load a record with later rows in it, of which its verdict knew nothing. Erasures are left to the request path.

The property test skims in a quarter of its seeds. It fails if the reset drops nothing, and if the index isn't started again.

## Measured

| one node of three is killed | ready after |
| --- | --- |
| six cores, young, away 20 s at 80,000 events/s, on a busy machine | 5.4 s, at 650,000 rows/s |
| three cores, young, away 15 s at 74,000/s, likewise | 5.4 s, and 6.4 without skimming |
| six cores, aged, away 20 s at 169,000/s, on a quiet machine | **25 s,** which was after the load had ended |

So the aim of 7 s is missed by far. That run's p99 was 14 ms, with every answer `ok`. It wasn't traced, nor compared with a build that doesn't skim, for which the arithmetic gives about the same.
The three nodes share a disk, and a node that has just skimmed must load all its busy keys while it catches up the rest. Either may be the cause.

**Wrong guess:** that the stream's usual steps would do. With much memory they come every 10 s. The node then applied all that it had missed, fell behind again while it waited for one long step, and took 22 s.

## Tracing that miss

We sampled a returning node's positions, records and CPU several times a second, on the aged state. It had six cores, its peers three each, and it was away for 20 or 25 s at 40,000 or 50,000 events/s.
All figures are single runs. Steal is the cores, of 14, that the host withheld.

| found | change |
| --- | --- |
| The leader sent 256 KiB, and waited for the member's sync. That gave 210,000 rows/s, with most of the node's cores idle; steal 1.7 | The next append follows the receipt, up to a quarter of what the member may hold. In a test, 29 MB take 18 syncs in place of 103 |
| The leader's reads waited for a thread of the stream, and the node's helpers had only two | Both have threads of their own, and still give way |
| The node's own replay, of up to 10 s, went through the request path with every key cold | It is skimmed too |
| The regular keys were loaded during the skim, and the reset dropped them all: 924,000 records became 37,000 | They are loaded afterwards, on several threads |
| It stopped 1 s behind, and then waited for two long steps | It stays aside until steps no longer halve the backlog |
| Packing the log took a fifth of its CPU | That and the recompute wait |

| each on top of the last | skimmed, rows/s | ready after | steal |
| --- | --- | --- | --- |
| as it was; 1.0 million rows missed | 210,000 | 10.4 s | 1.7 |
| all of the above | 800,000 | 4.7 s | 0 |
| appends grow to 1 MiB while they arrive within 2 ms | 1,000,000 | 5.0 s | 0 |
| the final build, with the head start below | 350,000 | 7.1 s | 1.8 |

Only the first and last rows had a like host, and the last also has a faster stream. With 3 to 5 cores of steal, the new code also skims only 110,000 to 230,000 rows/s: each turn still needs about eight threads to wake, and a rest as long.
So does a long round trip limit it, to 256 KiB and the log's growth for every two.

**At the peak that gained nothing.** On a quiet machine, at 169,000 events/s and away for 20 s, the old build was ready after 23.0 s and the new after 23.5, both after the load had ended.

**Wrong guess:** that the skim's speed was the limit. With four cores at 70,000/s, the node reached the log and then took another 10 to 12 s. It was cold, with 17 runs to read for each busy key,
and applied fewer rows than came. Meanwhile the regular keys' pass had what cores were left. Now that pass has a head start of up to 2 s, in which the node takes no rows.

| four cores, 70,000/s, away for 10 s; steal 3 to 5 | from reaching the log to ready | cold loads |
| --- | --- | --- |
| rows first, though a bug also had it wait 2 s for nothing; two runs | 12.5 s; 10.0 s | 675,000; 553,000 |
| **regular keys first** | 2.6 s | 81,000 |

**A warm node shouldn't skim a short absence.** One of six cores was paused while 1.15 million rows came, with no steal:

| | rows/s | ready after | the callers' p99 in those seconds, ms |
| --- | --- | --- | --- |
| skimming, and loading the regular keys again | 950,000 | 3.6 s | 60, 69, 26, 3 |
| **the request path** | 580,000 | 3.1 s | 7, 3, 3, 2 |

The first run had more slow seconds before the fault too. A node that has its regular keys now skims from 10 s behind, and a cold one from 1 s.
The reset also keeps the records that were only loaded, which wasn't timed by itself.

| also considered | why not |
| --- | --- |
| The leader reuses an append's memory once its receipt has come | Built, and the simulator refused it: a message must never change after it is sent |
| Loading the regular keys before the skim ends | It needs two resets, and keeps a large replica aside for minutes |
| Copying the peers' provisional runs | One replica's wrong stream would become two |

**The roofline** for 20 s at the peak is about 28 s of CPU: 5.2 million rows at 3.7 µs, 3.4 s for the regular keys, and the merges and filters. That is 4.7 s on six cores, against an aim of 7.
The skim keeps about 4.3 of them busy, and the start and the regular keys add over 2 s, so we expect about 8 s.
