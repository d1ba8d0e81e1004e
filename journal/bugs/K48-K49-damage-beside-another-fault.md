# Damage beside another fault stopped the shard

**Found by** the list of known bugs (K48, K49), and by a tester (s1-core-3).

**How it showed.** A replica that read a damaged run left at once to count its whole log, so with another node down every value was flagged for as long as that took.
With a damaged log it stayed, but one retry that needed the damaged entry pinned its stream. Its memory filled, it stopped applying the log, and so could never vouch for
the very peer whose return it was waiting for. That outage didn't end.

**Cause.** Serving and counting were one thing. But a majority needs only one replica's values. From the other it needs syncs, notices and markers, and none of those takes counts.

**Fix.** The counters can *retire*: they take rows without keeping them, and give no values. They do so at once when a run is damaged, and when work that failed has nearly filled their memory.
The replica goes on until the others can spare it, and then repairs itself. With damaged runs it doesn't wait unless a sound peer serves, since somebody has to give values.

The first version said nothing at all to a read. A caller that only read then took the replica for dead, and refused its next write. So it now sends an empty reply.

**Cost.** While it waits, one replica gives all values, and the waiting one neither expires its log nor sweeps it.

**What stays, and why.**

- Damage is hidden until it is read. Each comparison reads all exact runs.
- One damaged run costs a recount of the whole log, since later runs were folded against it. If the second fault comes during the recount, the shard is flagged.
- K49: two replicas whose digests differ, with the third down, both stop answering. One of them is wrong, and nothing says which until one has recounted its log. An answer from either would be a guess.
  `sim.LimitTwoReplicasThatDifferBothStopAnswering` shows the flagged values. Without the difference, the same scene is all `ok`.

**Tests.** `sim.AnUnreadableRunFlagsNothingWhileAnotherNodeIsDown` and `sim.ARetryThatMeetsOldDamageDoesNotStopTheLog` failed before the fix.
