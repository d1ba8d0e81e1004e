# A damaged log can leave no room for its shard to resume

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of earlier leads, in release 0.6.

**How it showed.** A node with 380 MiB of data on a disk of 683 kept its damaged log, while another node was dead. After `accept-risk` it filled its disk with a copy, and the shard stayed down.

**Cause.** The resume needs that node to have the whole log, and the kept log goes only once its shard serves. Each waits for the other.

**Left to try.** Let the shard resume before the copy is whole, or give up the kept files that the sound log has too.

**Test.** `sim.KnownBugAKeptLogLeavesNoRoomForItsShardsResume`, which is expected to fail.
