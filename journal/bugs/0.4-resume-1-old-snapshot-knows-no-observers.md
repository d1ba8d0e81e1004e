# An older copy's map named no observers

**Found by** the test of resumes. A shard's disks went back to snapshots from before `upgrade finish`, or from before a fourth node joined. The count was `ok` 5 for 25 events.

**Cause.** A node takes its observers from its map, which went back with the folder.

**Fix, for the upgrade.** A resume now waits for the nodes outside its shard under the earlier cluster version too. It sends them only a call, which 0.4 reads. One with a later map sends that ahead of its answer, and is then asked as an observer.

**Cost.** Before `upgrade finish` too, a resume after a reboot waits 15 s if all other nodes are down.

**Test.** `sim.TestAnObserverFindsOutCopiesFromBeforeTheUpgradeWasFinished`.

**Fix, for the join.** A member sends its map once a second to nodes that don't answer its calls, but the resume was quicker. Now every resume after a reboot waits until its nodes have run for 2 s.
The later map then names the observer, and the usual wait begins. This replaces the 2 s for which a node waited for all its observers.

**Cost.** A cluster of three also serves up to 2 s later after a power cut.

**Test.** `sim.AnObserverFindsOutCopiesFromBeforeItJoined` failed before. On real processes the shard now waits for `accept-risk`.

**Left.** If the node that joined is down, values are wrong [until it returns](../late-observers.md): `sim.LimitOlderDisksFromBeforeAnObserverJoinedThatIsDown`.
