# Unary gRPC calls that timed out leaked the memory for calls

**Found by** a tester, on real processes. It was a regression of charging [unread replies](s3-clients-2-unread-replies-passed-the-memory.md), and was never released. **Fixed** by undoing that.

**How it showed.** One node of 256 MiB had 50 features, and 32 goroutines on one connection called `Counts` with a deadline of 4 ms. Between loads, the idle node admitted 1,502 calls at once, then 1,391, then 1,364.
With 150 features it admitted none after 80 s, on any connection, until the first connection was closed. Cancelling did the same.

**Cause.** A reply of over 1 KiB kept its call's charge until gRPC freed its buffer, or the connection ended. If a stream closes between `http2Server.write`'s check of its state and the queueing of the frame, `loopyWriter.preprocessData` (gRPC 1.85.0) drops the frame without freeing it.
That happened to about one timed-out call in 300.

**Fix.** A unary call's charge ends with the call again. In one run of the tester's script, the node admitted 1,502 calls before and after about 19,000 timeouts.

**Cost.** Unread gRPC replies were again charged to nobody, until [a second fix](s3-clients-2-unread-replies-passed-the-memory.md) that doesn't rely on gRPC's buffers.

**Test.** `grpcapi.ACallThatTimesOutAtAnyMomentLeavesNoCharge` guards the second fix. It was never run against the first, whose leak takes a race inside gRPC.
