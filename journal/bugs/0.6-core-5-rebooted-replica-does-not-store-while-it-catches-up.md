# If a node fails while a rebooted one catches up, the shard stays down (open)

**Found by** the test of the core under faults.

**How it showed.** A node lost its witness, as it does in a reboot, and came back behind a slow link. A second node was killed while it caught up. Every event was `refused` (`no_majority`) for all of the 50 s that were watched, in two runs of two. With the witness, events were stored after 0.2 s, as the manual promised for both cases.

**Cause.** Without a witness, a replica must take its seat again, which needs markers from both of the others. That rule keeps an older copy of a disk from serving. But the seat is given only once the replica has nearly caught up, so the shard has no spare for the whole catch-up.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. Giving the seat before the catch-up would shorten that time. Nothing can safely remove it.

**Test.** `sim.KnownBugARebootedReplicaStoresNothingWhileItCatchesUp`. The same scene stores the event if the process is only killed.
