# Backups that only add what is new

**Problem.** A backup was a whole export. That ran at about 200,000 events a second however little had changed, and any erasure or change of features meanwhile made it start again. Only the chosen options below were built.

## What is copied

Each shard's home rows after a position in its log, as they are encoded. An export spends its time on text and on removing repeats, and a backup needs neither, since an id counts once.
A part names its own fields and types, so a change of features, or a cluster that numbers them otherwise, needs no care.

A round notes the time, reads every log to an end that holds all that is acknowledged, and only then fetches the tombstones. So an erasure during the round is in the backup, whichever rows it had reached.
A retired shard has handed its home rows to the others, so its position is simply dropped. After an accepted risk a position may name another entry, and all logs are read again. That is a full copy, for a rare event.

## The manifest

| option | verdict |
| --- | --- |
| A new manifest for each round, written only if absent | A round a second for 62 days is 5 million of them, to list and to read in turn |
| One manifest that names every part | It would be rewritten every second, at a gigabyte |
| One manifest, replaced by a conditional write, in which every 64 files fold into a list | Chosen. It names a few hundred files at most, and each hash leads to all below it |

The conditional write is also all that keeps two writers apart. A lease would let the first one stay, but needs clocks, and a killed writer would block the next for its length.
A write whose answer was lost looks like another writer's, so the manifest names the run that wrote it.

Files carry their round's number. So what a killed round left is found by one short listing.

## Restoring

It uses the import's path. At first it used its notes of gaps too, and kept how far it had come in a file. [The standby](standby.md) moved both into the cluster map.

## What the first test found

Following a real cluster took its replicas out of service within seconds. Reading a log released its snapshot twice, which was harmless until the ids had got files of their own. An export would have done the same.

## Speed

These are single runs, of one shard into a folder, with events that weren't packed yet. A backup takes 86 bytes an event.

| cores | events a second |
| --- | --- |
| busy, one node | 1.1 million |
| quiet, three nodes of three cores | 2.38 million |
| busy, after each shard kept its part's buffer and stream frames were no longer copied | 1.66 and 2.02 million |
| quiet, after that | 3.1 million |

The quiet runs have other changes between them too, so they don't show the gain of those two.

On packed segments of the everyday mix, one stream made only 1.2 to 1.4 million a second on quiet cores. It has one thread at each end, and leaves two replicas idle.

### Stretches

So a long log is read in stretches, side by side, from all its replicas. Positions count entries and not bytes, so the first stretch is read alone, to learn how many entries make 16 MiB.
The position ends at the first stretch that doesn't meet the next.

These are of 3.56 million packed events, with three nodes sharing eight or nine cores and the command on five or six others, into a folder in RAM. The rest of the machine was busy, and its host withheld CPU.
Only the rows of one group ran in turn.

| group | reading | million events a second |
| --- | --- | --- |
| 1 | one stream | 0.68, 0.72, 0.87 |
| 1 | six stretches | 1.75, 1.78, 1.84 |
| 2 | six stretches | 1.76, 1.62, 1.73 |
| 2 | and parts' memory reused | 1.78, 1.76, 1.95 |
| 3 | the same | 2.41, 2.17, 2.37 |
| 3 | **twelve stretches** | 2.65, 2.44, 2.65 |
| 3 | twelve of 8 MiB | 2.43, 2.55, 2.44 |

So the target of 2 million was reached only when the machine was calmer. The command takes 1.3 µs for an event. What twelve readers do to requests' p99 during a first backup wasn't measured.

On a quiet machine, with nodes of six cores and the command on three, everyday events that weren't packed yet went at 2.71 and 2.72 million a second. Packed ones weren't timed there.

A round that finds nothing takes 0.05 s. On busy cores a restore ran at 211,000 to 350,000 events a second.
Following 100,000 events a second into MinIO, the backup was 1.1 to 1.5 s behind, also 3 s after the store had stalled for 5 s.

`BenchmarkBackup` took over five minutes to get its events packed, so it was never run. It now imports them, which needs no wait for calls' marks. Two versions then waited for ever for a share of the log that its last files kept them from.
One run with nodes of four cores, which the command shared, copied 4.4 million events into a folder on their disk at 3.7 million a second. Nine tenths of the log was packed. A tenth more took 0.26 s against 1.19, and nothing new 0.04.
On a quiet machine, with nodes of six cores and the command on thirteen, three runs gave 6.8, 6.5 and 7.1 million. Each took under 0.7 s, so they say nothing of a log that isn't in the page cache.
