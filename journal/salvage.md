# Salvaging a folder

**Problem.** A node hands its kept logs back by itself, but only if its cluster still takes it as a member. For a removed node, the runbook had the operator copy each log and the write-ahead log into a member's folder, under free numbers.
That [had already lost events once](bugs/0.4-ledger-1-runbook-copy-drops-the-last-events.md). Two histories of the map no longer merge, so every folder of the side that is stopped needs the same way back.

## Where the events go

| option | outcome |
| --- | --- |
| A command that exports a folder, for `import` | Not built. It needs a second reader of logs, and a second path for tombstones and lost fields |
| A command that copies the logs into a member | Not built. It needs two stopped nodes, and room for both |
| **The folder becomes an emptied one with kept logs** | Chosen. An emptied node and a kept log were both handled already, and files are only renamed |

## Whose folder it is

The first plan was to compare the folder with the secret in a file. But a cluster that was made again for a restore has the same name and secret, and so may a standby. Only the id tells them apart, and only a running node knows it.
So the command fetches the map from `--addr`, and compares name, fingerprint and id with the folder's map and with each label. A salvaged folder has no identity and can be started anywhere, so the hand-back checks each log's label again.

## Interruptions

A log alone says what its rows' field numbers mean, so the write-ahead log's rows must end up beside it. Moving shard by shard fails there on paper: a repeat finds the rows again, but the log has gone, and makes a second kept log without definitions.
So all rows are first saved in one small file, then placed, and only then does anything move. That file also keeps a node from starting.

A test stops the salvage at each step, with and without a power cut, repeats it, and compares every byte with an uninterrupted one. It fails if the rows stay in that file while logs move.
The test makes a rename between two folders atomic. The simulated disk doesn't by itself, but Linux's journalling file systems do, and every kept log already relies on it.

The node's map is deleted too, and it may have the last copy of an erasure, or the only definitions of a log whose state is damaged. Both go into a note beside the logs. Without it, a test lost an erasure, and another an event's labels.

## How much is handed back

| option | outcome |
| --- | --- |
| Only what was logged since the loss, as for a disk that returns by itself | Not built. Two histories can use the same version numbers, so neither log nor map proves where they parted |
| **The whole log** | Chosen |

On three real nodes, an accepted risk left 289,782 of 338,200 events. The salvage took 0.75 s, the hand-back 19 s, and all 338,200 were there, with a clean audit. The survivor's log grew from 29 to 50 MiB, since a shard [logs again what it can't tell that it has](bugs/0.4-hand-backs-multiply-rows.md). That was one run, on four busy cores.

## Widening the gap

A gap ends when its shard goes on. If the absent nodes were only cut off, their logs run on past that, and while those were imported, windows that had passed the gap read `ok` without their events.

| option | outcome |
| --- | --- |
| Move the old gap's end | Not built. The operator may have closed it, and standbys and backups have copies of it |
| Flag during every hand-back | Not built. Plain damage would then need an operator |
| **A further loss, from the latest gap's end to the log's** | Chosen. It is an ordinary request to the control shard, and covers all keys, since the other side may have moved them |

A log whose state is damaged doesn't widen anything unless it is known to have diverged. It may be a current one, whose end is simply now.

**Cost.** Salvaging a folder that lacked nothing flags all values until `accept-loss`, unless a gap reaches to its last event. The cluster can't know beforehand that it lacks none of them.
