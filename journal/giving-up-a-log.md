# One rule for giving up a log

**Problem.** Each place that got rid of a log had its own idea of when that was safe, and testers made four of them delete the last copy of events. Another kept a useless log until the disk was full.

| place | before | now |
| --- | --- | --- |
| damage | set aside, and deleted once the replica served, also after a resume from nothing | kept |
| damage again | replaced the log that was set aside | kept |
| a log that differs | kept, unreadable, and deleted by any erasure | kept |
| a shard that the map lacks | deleted, unless the map showed a risk already | kept, unless the replica served in a majority until its shard retired |
| a seat that has moved | deleted on a serving peer's word, unless it had missed a risk | the same |
| a rebase, or a peer's copy | replaced by a log that goes on from it | the same |

**The rule.** A log is deleted only once its events are known to be on a majority. A map's word isn't enough, since that majority may have been lost since.

## How a node finds out

It has each shard that should have the events take an empty offer. Only a majority that serves can, and a resumed shard serves only once the map has [its loss](flagging-a-loss.md).
The answer carries the leader's map version. With that map, the node knows every loss that its log may make up for. Usually there is none, and the log goes at once.

## Using what is kept

| option | outcome |
| --- | --- |
| Cut a damaged log at the damage, and resume from it | Not built. It loses all after the damage, and helps neither a log that differs nor a retired one |
| Keep the shard down | Not built: a single node would never come back |
| A command that exports a kept log, and a sweep for erasures | Not built: two mechanisms, and the events count only if someone runs it |
| **The node imports the log's events by itself** | Chosen. Counting is a union by id, so it is safe to repeat. Shards scrub an import, so an erasure only has to wait |

A log is read without its manifest if need be: each frame has its file's salt, and each full file ends in an index.

**A wrong guess.** We took the log for all that a replica holds. The test of a forgotten shard failed, since its one event was only in the write-ahead log. Those rows now go into the kept folder too.

## Write-ahead records

A write is acknowledged before its shard's log has it, so the same rule holds for these. They are let go of in these places.

| place | rule |
| --- | --- |
| a release or a purge | waits until each replica has logged them, or [has been deleted](bugs/0.4-ledger-2-returning-node-drops-its-write-ahead-log.md) |
| a start | passes over only those of a shard that has neither a seat nor a folder here |
| a replica's deletion | they go with its kept log |
| a log that differs or is damaged | [they go with it](bugs/0.4-ledger-3-last-events-lose-an-undone-type-or-field.md) |
| a rebase or a peer's copy | they stay held, and are logged |
| a write-ahead log that can't be read | deleted only beside intact majorities, and while no window reaches into an open loss |
| a removed node's folder | [the runbook copies them](bugs/0.4-ledger-1-runbook-copy-drops-the-last-events.md) |

## Cost, and what is left

- A damaged last log is imported whole, which takes as long as any import of that size. Its files are deleted as it goes.
- Events from five minutes before a loss are offered again. Shards [log those that they can't tell they have](bugs/0.4-hand-backs-multiply-rows.md), which count once.
- An erasure is off a node's disk only once its kept logs are gone, which needs their shards.
- Entries with a wrong checksum are passed over, with a warning. A read error makes the node try again, for as long as it lasts.
- Kept logs of the control shard have no events, and stay until an operator deletes them.
