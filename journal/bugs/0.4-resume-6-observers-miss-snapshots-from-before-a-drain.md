# Observers passed copies of logs that had been replaced since

**Found by** the test of resumes. After snapshots, each of a shard's nodes was drained or emptied in turn. All three then went back to the snapshots, and the count was `ok` 5 for 25 events, with the observer running.

**Cause.** A new log has a new tag. The observer kept only that one, and its word was compared only with a log of the same tag.

**Fix.** A log is lost if an observer knows another log of its node that has held a later incarnation, and got further. Only a log that may be an older copy is judged so: one that is new or has served may just have an observer that is out of date.

**Cost.** An accepted risk can lower incarnations and indexes. If an observer is down from then until a node reboots, it may condemn that node's good log. The replica then catches up, or the shard asks for `accept-risk` again.

**Test.** `sim.TestAnObserverFindsOutCopiesOfLogsThatWereReplacedSince`.
