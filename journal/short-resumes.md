# A short resume is a risk that nobody accepted

**Problem.** A [late observer's](late-observers.md) finding only sent the control shard a request. The test of observers found five holes in that. Each was something that an accepted risk already does:
it stops the shard until the loss is recorded, outlasts restarts, takes numbers past the lost history's, and has tombstones offered back.

| option | outcome |
| --- | --- |
| Mend each in the request's path | Not built. It would be a second copy of the accepted risk |
| Age the shard's replies until the map has the loss | Not built. Writes would go on, but only replies would be flagged, and the control shard needs more |
| **A log entry that sets the shard's risk** | Chosen |

Three things differ, because the cluster has run on since.

- Keys may have moved, and families been filled from the short log. So the loss is of every key if the definitions have changed.
- The observer's map may have a higher version, and lack changes that were confirmed since. The control shard then goes on from its own log, with both sets of tombstones.
- Terms don't jump in hindsight. Having every resume's jump [was tried, and lost events](bugs/0.4-observe-5-newer-disk-wedges-the-control-shard.md).

**Dating an observer's word.** A process id in each report can't say which of two processes came first, once a disk has gone back to before one of them. So a report has the time of its node's last start or resume, which never falls in one folder.
A word from before a saved resume may judge it. The process that resumed needs no clock for that. [Named resumes](two-histories.md) have since replaced this.

**Cost.** A shard that is found short takes no events while the control shard is down. If the control shard is found short, every shard waits until all have logged that.

**Left,** from reading. Nodes [may use](bugs/0.4-fork-3-lost-map-retires-a-live-shard.md) the observer's map for the moment before the control shard goes on. If both histories gave one version to different features, events of that moment can be misread. Their values are flagged.
