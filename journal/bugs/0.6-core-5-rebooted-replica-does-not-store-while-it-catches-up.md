# If a node fails while a rebooted one catches up, the shard stays down (open)

**Found by** the test of the core under faults.

**How it showed.** A node lost its witness, as it does in a reboot, and came back behind a slow link. A second node was killed while it caught up. Every event was `refused` (`no_majority`) for all of the 50 s that were watched, in two runs of two. With the witness, events were stored after 0.2 s, as the manual promised for both cases.

**Cause.** Without a witness, a replica must take its seat again, which needs markers from both of the others. That rule keeps an older copy of a disk from serving. But the seat is given only once the replica has nearly caught up, so the shard has no spare for the whole catch-up.

**Not fixed.** We worked through giving the seat before the catch-up, and didn't build it.

- The replica learns its seat, and that the others have drained for it, from entries at the end of the log. It would have to take both from the leader's word.
- It would need its vote as early, or the second fault would leave Raft without a majority.
- A resume and the reminders take a drained seat's disk to have the log up to the markers. With such a seat they would count a disk as intact that lacks acknowledged events.

That is a node with a disk that may be old, which votes and answers before it has caught up. We prefer the outage to that risk. And a second fault before the markers would stop the shard in any case.

**Test.** `sim.KnownBugARebootedReplicaStoresNothingWhileItCatchesUp`. The same scene stores the event if the process is only killed.
