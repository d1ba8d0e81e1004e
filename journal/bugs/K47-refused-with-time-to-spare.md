# K47: calls with seconds to spare were refused within milliseconds

**Found** in the list of known bugs.

**Cause.** Neither place that ends a call for overload looked at its deadline: the caller's queue shed whatever had waited 5 ms, and the coordinator gave up at the first frame that a majority declined.

**Fix.** A call with more than a second left waits, in the queue or by trying again. It is refused once it has a second left, and not at its deadline, so that those which are sent have time to be answered.
A call with the default timeout of a second is refused as promptly as before.

**Cost.** Under lasting overload, callers with long timeouts get their refusals late, and hold places in the window meanwhile. With 5 s timeouts, 8 shards and 120,000 a second on four cores,
the first refusals came after 4 s, and a second caller's 2,000 a second had none in the seconds that were sampled.

**Tests.** `coordinator.ACallWithTimeToSpareWaitsOutOverload` failed before, and `pool.OverloadShedsACallOnlyOnceItHasNoTimeToSpare` is new.
Two tests of the queue expected calls with a minute left to be shed after 5 ms, which is the bug. Their calls now have a second, and their checks are as they were.
