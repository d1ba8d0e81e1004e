# A corrected import changed nothing, and exited 0 (K17)

**Found** in the list of known bugs, and shown on real processes by an earlier tester.

**How it showed.** A payment was imported with the amount 19, and again with 1999. The sum stayed 19, and the import said "Loaded 1 of 1 rows".

**Cause.** The least amount among an id's copies counts, so that a figure doesn't depend on their order. That rule stays. But an import only hears that its rows are in the log, which is before anything compares them.

**Fix.** Before its first row, the command asks where each shard's log ends, and keeps that in its checkpoint. For each batch it then asks one replica of each shard which rows lose to a copy up to there.
The replica finds copies through the runs' tables of ids, and reads the end of the log that no run has yet. Such rows are reported as `outranked`, and the exit status is 1.

| option | why not |
| --- | --- |
| Have the write path report it | It can't tell the command's own earlier rows from older ones, and would change replicas' messages |
| Compare with an export of the log | Every import would read all of history |
| Recompute first, so that the runs have everything | The import would wait for the replica's background work |
| Compare whole copies | An outcome added to the losing copy of a pair would count as a new correction. We compare the amount or member, counter by counter |

**What we nearly missed.** From an id's fifth copy on, the runs list only the copies that count. A loser that was stored already then looks new, and loading a file twice exits 1.
For such ids the replica confirms a loser by reading the log from the event's time on. The test fails without that step.

**Cost.** 600,000 CSV rows with a sum and a distinct each, three nodes and the command on four cores of a busy machine, two runs each:

| | before, s | after, s |
| --- | --- | --- |
| new rows | 2.1, 2.0 | 2.6, 2.9 |
| the same file again | 2.0, 1.9 | 4.5, 5.1 |

An import, and a dry run, now need every shard at the start if some feature takes an amount or a member.

**Test.** `TestAnImportCountsItsCorrectionsWithoutEffect`, on real processes.
