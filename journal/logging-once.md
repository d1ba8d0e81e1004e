# A shard logs a copy once, and a backup adds it once

**Problem.** Five recoveries turned 5,000 events into 410,960 rows. A shard logged every row of an import, a restore, a backfill or a move of keys, and only deliveries were sieved.
After an accepted risk every shard of an event offers it, and the backup reads all the logs again. So log and backup fed each other. The simulator had the same without a backup: seed 20 of `reshardrisks` ended with 35,564 rows where 5,009 would do.

| option | outcome |
| --- | --- |
| Give lost homes back after a risk, so that guests needn't stand in for them | Not built. It removes one factor of two, and leaves the loop |
| Drop the backup's earlier parts once the cluster has restored them | Not built. It deletes data on an inference, and the log still grows |
| Read again only what was logged after the last whole round | Not built. A risk can resume on a disk from another history, whose old entries the backup never read |
| **Compare the copies themselves, at both ends** | Chosen. Whatever isn't found is kept, so a failed look costs only room |

## The shard

`counters/sieve` looks each offered id up, in RAM, in the id files and in the steps that are proposed but not applied. A row has two uses, which different logged rows may cover: it counts in its groups, and it may be kept whole.
If only some groups are lacking, it becomes a slim row. A leader alone decides this, so no format changes.

| reader | why it doesn't need the row |
| --- | --- |
| the counters | For each group, a logged row counts there with the same time, type and needed fields. An id counts once, and equal copies tie |
| a call that is sent again | It is a `duplicate` if it finds another call's copy. So a row with another call's marks stands in only once that call is over. It may also stand for an import, or for an unmarked delivery while no keys move, since those weren't stored there before the call began |
| backups, exports, backfills | They read whole rows. The logged one is a home with the same content, or was handed on for good by a retiring shard. A guest never covers a whole row, since it gets pruned |
| `explain --at` | The logged row has the same arrival. For an imported row, an earlier one will do |
| the delivery of an import | The logged home was delivered in its own time. The import still offers every other shard its row, which sieves it too |
| standbys and regions | Origins only say what needn't be loaded, and the logged copy is in the backup under its own |
| erasures | Both rows are compared without erased identifiers, as the packer would log the new one |
| abandoned definitions | Their rows cover nothing, since their numbers may mean other fields |
| the other replicas | Each expires and prunes by itself. If the retention has grown since, the leader may have what a peer let go. So `alike_from` in the state says from which event time its log speaks for all. A lean log's pruned row differs, and covers only its groups |
| expiry | The logged row lasts until its event's time plus the retention, which is all that a window needs. Older events aren't sieved |
| lifetimes | They go by when a row was logged: it is carried one longest window later, and exports and backups rely on its home being as young. So only a row of the last sixteenth of the id memory stands in. Carried copies are exempt |
| later moves of keys | See below |

**The reader that I missed.** A giver skipped a key's rows from before the key last arrived, since its own giver had sent them again. Once the sieve dropped those, the next taker got nothing.
Seed 19 of `reshardrisks` showed it as `ok` zeros within the first five seeds. A giver now skips them only for lifetimes, and the taker's sieve keeps them from doubling.
Release 0.6 would still skip them, so such a row stands in for nothing until the upgrade is finished.

**Other wrong guesses.** I first spared new shards, which "have nothing", and didn't show the sieve the unapplied steps. Runs with reshardings then ended with up to 45% repeats.
And a delivery that was dropped during a move always left a row for its stamp, though the home nearly always has the same arrival. That was up to three fifths of a run's rows.

**Cost.** Three nodes shared three cores of a crowded machine, with two shards, three features on three keys, and a million events. Each figure is one run, but for the first import.

| step | before | after |
| --- | --- | --- |
| a first import, three runs in turn | 11.5, 10.8, 11.4 s | 12.6, 13.9, 12.1 s. The sieve had 6% of the profile, before it prefetched |
| the same import again | 76 s | 11 s |
| then two shards become one | 180 s, to a log of 160 MiB | 65 s, to 81 MiB |
| then that becomes three | 55 s, to 270 MiB | 17 s, to 145 MiB |

## The backup

A round holds the events that may be repeats: all of them while it reads the logs again, and otherwise those that arrived well before the last round, or that come from an earlier round of some backup.
It then reads the parts of the same times, and adds what isn't there with the same id, content and arrival. A part that is damaged, or has other field numbers, proves nothing.

Every restore loads an earlier round no later than it would this one, also after a rewind, and parts expire by their events' times. Lifetimes are the exception again, since rounds go once the shards have carried what was logged by then.
So a row that one may need is compared only with its own round.

A look may read 16 events for each that it holds. Without a bound, a shuffled import would make each look read the whole backup, and a quiet cluster's parts are one file a second.

## Recoveries, at two sizes

Three real nodes with three shards were backed up, lost two disks, accepted the risk and were restored, four times over. Sizes are one node's, in KiB, from one run each.

| events | rows in each restore | its time | backup, first and last | id files | log files |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 5,000, where the fourth had 155,877 | 1.2 to 1.5 s | 180, 182 | 144, 144 | 652, 3,164 |
| 50,000 | 50,000 | 1.6 to 2.2 s | 1,632, 1,633 | 1,168, 1,168 | 3,928, 7,664 |

The log files gained 0.6 to 0.9 MB a round at either size, though the id files show no new row. We infer that it is the padding of small writes in the open file, which packing takes out. We didn't wait the hour for that.

## What still grows

- With lifetime features, each restore adds one copy to the log, and each accepted risk one to the backup. That no longer compounds. `sim.KnownBugALifetimesEventIsLoggedAgainWhenItIsLoadedAgain` shows it. Trusting older rows there would undo a late standby's reloading of an id memory, which is meant to log them again.
- A backup whose parts have under about 250 events each, or no order of time, gains up to one copy for each accepted risk.
- An event has a row on a shard for each backfill or move that brought it new groups there. Those go with the event.

## The invariant

Each seeded run ends by counting the rows that bring their shard nothing new, with code of its own, and allows a quarter more than are needed. Most kinds end with 1 to 7%, where they had up to two thirds. A caller's retries count as needed, and runs with lifetimes are exempt.
That is weaker than comparing with a fresh cluster, which has no backfilled rows at all.
