# `erase` slept through a step of the clocks

**Found by** the test of the leads. All clocks stepped forward by an hour during an erasure, and an event with the identifier followed. The command went on sleeping in a healthy cluster.

**Cause.** The command read the cluster's time once, and ran that reading on by the monotonic clock. Its second tombstone had the event's new time, so it waited an hour for that to come. The sleep also ignored a caller that had gone.

**Fix.** Each poll reads the cluster's time again, and the last wait is a poll too. Spans, such as how far ahead the next tombstone is dated, are taken on the monotonic clock.
Reading the clock again without that second change would have dated the next tombstone an hour ahead, and erased an hour of new events.

**Cost.** The command ends up to 200 ms later.

**Test.** `admin.AnErasureFollowsAStepOfTheClocks`.
