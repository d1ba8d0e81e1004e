# An old loss kept a node with a bad sector out of service

**Found by** the test of [the hand-back of write-ahead logs](0.4-ledger-2-returning-node-drops-its-write-ahead-log.md), which brought it.

**How it showed.** The flags of an accepted risk had passed. A node that couldn't read its write-ahead log then stayed out, and `accept-loss` had nothing to close.

**Cause.** The log is kept while a loss is open, and one that no operator closes stays open for good.

**Fix.** It is kept only while a window reaches into the gap.

**Test.** `sim.AnUnreadableWriteAheadLogIsGivenUpOnceNoWindowHasTheLoss` failed before.
