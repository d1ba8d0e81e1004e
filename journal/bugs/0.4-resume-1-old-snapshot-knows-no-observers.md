# An older copy's map named no observers

**Found by** the test of resumes. A shard's disks went back to snapshots from before `upgrade finish`, or from before a fourth node joined. The count was `ok` 5 for 25 events.

**Cause.** A node takes its observers from its map, which went back with the folder.

**Fix, for the upgrade.** A resume now waits for the nodes outside its shard under the earlier cluster version too. It sends them only a call, which 0.4 reads. One with a later map sends that ahead of its answer, and is then asked as an observer.

**Cost.** Before `upgrade finish` too, a resume after a reboot waits 15 s if all other nodes are down.

**Test.** `sim.TestAnObserverFindsOutCopiesFromBeforeTheUpgradeWasFinished`.

**Open: the join.** `sim.TestKnownBugOlderDisksFromBeforeAnyObserverJoined` shows it. Neither of these was built:

- Every resume after a reboot could wait some seconds for a stranger's call. That slows every cluster of three, and helps only if the fourth node is running.
- A node could ask an observer before it tells it anything, judge a late answer against its log as that was opened, and record a loss. That would cover observers that stay down too.
  But values are wrong until then, and one older disk mustn't flag a shard whose other two were whole, so the verdicts would have to be counted.
