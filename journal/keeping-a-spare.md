# Keeping a spare

**Problem.** If a second node failed while the first caught up, writes were [refused for seconds](bugs/0.4-B20-second-fault-during-a-catch-up.md).

Three nodes of three cores took 70,000 events/s from one Go client, with their files in RAM. One was killed for 20 s, and another 1.4 s after its start.
The first ended its skim at once, as it had to count the new writes. It applied nothing for the next 5 s, and then less than came. So the log committed nothing for the 13 s that we watched, and 378,000 writes were refused.

## A replica that only stores

A replica that is behind gets no cover, since a peer's notices name entries that it lacks. So all that counting bought only stale values. The shard needs its SYNCED and its notices, and neither takes any counts.

| option | outcome |
| --- | --- |
| Store and list throughout a catch-up, so that a second fault costs nothing | Not built. A catch-up can last hours, and the writes would be held for all of it |
| Let the log run ahead of the applied entries, on disk, so that commits go on | Not built. Raft applies from memory, so it needs a second way to apply. It would lift the limit below |
| **Store and list without counting, while it is both behind and needed** | Chosen. A held write that isn't counted existed already, after a restart. No message changes |

The replica measures its lag against the one peer that is left, and leaves the values to it only if that says it gives some. Release 0.5 doesn't say, so this waits for version 3.
Once behind, it ignores that word. The peer gives no values precisely because it waits for this replica's notices, and ending the skim for that would bring the outage back.

| single runs | refused | longest time without an `ok` | commits go on after |
| --- | --- | --- | --- |
| before; a follower dies | 377,668, over all 13 s | 2.6 s | not in 13 s |
| stores only, and counts what is left in one go; a follower dies | 19,810: half at the fault, and half when it was level | 0.26 s | 2.3 s |
| **and counts what is left 64 KiB a tick**; the leader dies | 6,755, all at the fault | 0.29 s | 3.4 s |

What remains is the 225 ms in which a silent peer is still relied on.

**The limit.** Until the replica's log is level, both survivors hold every new write. That was up to 230,000 rows here. A skim now leaves half of the budget to them.
