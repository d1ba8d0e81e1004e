# With many features, large batches take a small node past its `--memory`

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of guards, in release 0.6.

**How it showed.** Three tokens each sent batches of 1,000 events to a node of 256 MiB with 512 counts. It reached 544 to 573 MiB, and 147 with batches of 50.

**Cause.** Such a batch is estimated at 84 MB, but the quota counts any amount as at most a quarter of itself. Each caller may hold one such amount.

**Left to try.** Allow one oversized amount for the whole node, or work through a batch in parts.

**Test.** `server.KnownBugThreeCallersBatchesTakeFarMoreThanTheMemoryForRequests`, which is expected to fail. It checks what the quota lets in, and doesn't measure the process.
