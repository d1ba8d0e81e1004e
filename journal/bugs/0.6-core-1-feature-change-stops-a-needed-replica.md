# After a change of features, a replica that is needed while it catches up stores nothing (open)

**Found by** the test of the core under faults.

**How it showed.** A node was down while a feature was given an `owner`. It came back behind a slow link, and a second node was killed while it caught up. Every event was `unknown` (`catching_up`) for 29 s, in three runs of three. Without the change, events were stored after 0.2 s.

**Cause.** By reading, `Path.cannotAnswer` declines a frame whose definitions are newer than those in the replica's applied log. It does so even if the replica would only store the frame, and not count it. Anything else that raises the definitions' version should do the same, such as `accept-loss` or a resharding.

**Not fixed.** Lost data and wrong answers came first, and no fix has been tried. A replica that only stores could skip that check. It would first have to be shown that the frame is counted under the right definitions later.

**Test.** `sim.KnownBugAfterAChangeOfFeaturesANeededReplicaStoresNothing`. The same scene stores the event if the features don't change.
