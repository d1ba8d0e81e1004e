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
