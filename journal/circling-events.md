# No event goes round between regions

A cluster logs every copy that it restores, so its backup offers that again. Only an event's origin ended the trip: a cluster skips its own events, and those that a position covers.
Rewinds took away both. A cluster loads its own old events at every arrival, and nothing raises the position of a backup that is never read again. [A first fix](bugs/0.4-snap-3-events-go-round-the-pair-for-ever.md) raised some, and two more forms showed within the hour.

**The rule.** A backup brings a restored event once. A position says that the cluster has the events of that backup's earlier rounds, so a copy that one of those has too is dropped. It is compared whole, stamp included.
That needs only the position of the backup that is being read, which every pass raises. A rewind voids that position, and so the rule, until the rounds are loaded again.

| option | outcome |
| --- | --- |
| Take a position for every origin that a pass has seen | Unsafe: the source may have only half of that round |
| Give a reloaded event a new origin | It ends a pair's trip, but not one among regions that outlive the new origin |
| Count hops | Any limit may drop an event that is lacking, and copies multiply until then |
| Stamp a copy with every cluster that has logged it | Exact, but it changes logs, segments and parts. It would wait for `upgrade finish` in every region |
| Look for the copy in the rounds that are loaded | Chosen, and the only one built. No format changes, and it works at once |

**Cost.** An event may still make one needless trip. A restore that gets restored events which no position covers, as along a chain of standbys, also reads the earlier parts whose origins and times may match, once for each 64 MiB of them. That wasn't measured. A healthy pair has no such events.
An earlier part that is lost or damaged is passed over. A pass over logs that were read again drops only its own repeats, since it is meant to bring what an earlier one skipped.

**Why the seeded tests missed it.** They did require that nothing travels in the end, but no cluster ever used a second backup. `backup.APairOfRegionsComesToRestWhicheverBackupsItHasUsed` adds that. Before the fix 16 of its 24 seeds failed, one with 6 million events under way.
