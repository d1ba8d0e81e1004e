# An event expires by when it arrived

**Problem.** A log's files expire by when they were written. A retiring shard's events, and a backfill's rows, are up to a whole retention old when they are logged. So each move gave them a new retention, and nodes that were rotated every 45 days kept personal data for ever.

| option | outcome |
| --- | --- |
| Only have the giver leave out what has outlived the retention | Part of the fix. Alone, it keeps an event for up to twice the retention |
| Prune every segment at more ages | Not built. Every cluster would write its whole log seven times more |
| Keep each file's oldest arrival in the manifest | Not built. It changes the log's format, and packing would have to decode the rows of files that it now only joins |
| Log moved rows under their old times | Not built. Searches bisect the log by time |
| **Note in the state which entries were logged during a rollout, and prune those segments at each eighth of the retention** | Chosen. A replica that lacks the note only keeps rows for longer |

Slim rows already had a rule, by their event's time, but nothing ran it at the right ages, nor at all on a lone shard. A whole row goes once its time, its arrival and the cluster's founding are all older than the retention.

## Why no reader needs the row

It would have expired by then in a cluster that had never moved it. So the danger is a reader that doesn't learn of it: they all took a log that starts at entry 1 for whole, and a young shard's does.

A cluster that has retired a shard, and is older than its retention, now says on every shard that events may have expired. That follows from the map and the definitions, and not from a replica's own pruning, because a peer may hand it pruned entries.

| reader | what tells it |
| --- | --- |
| a backfill for a longer window, or for a lifetime | Its pass reports a gap. So does a giver that has left an event out, which the definitions then keep |
| exports, and `explain --at` | The view says that it has expired, and from when it is whole |
| a backup that begins late, reads again or was paused | A tail's end has the time, and the round counts as having missed events if it didn't have all up to then. For a reader that hasn't passed the last rollout, that is a time of logging, since a loaded event may have arrived long before |
| standbys | They take their gaps from the backup |
| lifetimes | With such a feature, nothing is dropped by its arrival. I first dropped what had been carried, and passed the rest on slim. That [lost loaded events](bugs/0.6-moves-1-retiring-shard-drops-events-that-the-backup-lacks.md), and [parted winners from their losers](bugs/0.6-moves-2-retiring-shard-drops-a-winner-and-passes-its-loser.md) |
| a lean log | Its ages still count from the entry, so a paused backup has as long as before |
| erasures and the recall | They go by what the log has, as after any expiry |
| nodes of release 0.6 | Nothing is dropped by its arrival until the upgrade is finished |

A `backup` command of release 0.6 sees that the log has expired, but not that it has missed events. That matters only for its first backup of a cluster whose shards are all younger than the retention.

## New disks

A test of the same rule for replaced disks failed, which I hadn't expected. A replica that lacks under four files' worth gets entries and not files, and all those of one append went into one file.
An append that spans a day is now written as several, each with the former state, as if shorter messages had come. Each file is dated by the entry that follows it.

## What still stays

- With a lifetime feature, a retiring shard passes on every event, which then gets a new retention. `sim.KnownBugRotationsKeepTheEventsOfALifetime` shows it. A fix must drop rows in the order of the log that first had them, and only once the backup has read them.
- A restored event ages from the founding of its new cluster, or from its loading. A restore leaves out what is older than the retention, so that at most doubles it.
- Events that an earlier release moved keep the retention that it gave them, unless their shard retires again.
