# Large or cancelled gRPC calls took a node to several times its memory

**Fixed.**

**Found by** a tester, on real processes: 3,200 unary calls at a time, each with a value of 60,000 bytes, took a node of 256 MiB to 522 and 785 MiB.
We found the cancelled calls while trying [another fix](s3-clients-2-unread-replies-passed-the-memory.md). With 400 features and busy cores, 32 callers that gave up within 20 ms took such a node to 1,065 MiB.

**Cause.** A unary call was charged before its size was known, and always as a small one. It kept its fields until it was answered, and so did each request of a stream.
A charge also ended when the caller gave up, though the node went on working for it.

**Fix.** The connection sees a message's frames before gRPC reads them. One of over 4 KiB is charged twice its size, or 128 KiB if it comes in several frames. A call without room for that gets `UNAVAILABLE` before anything is started.
Fields are dropped once a request has started, and a running handler holds its call's charge. The two cases then peaked at about 100 MiB.

Blocking the connection until there is room would deadlock it, since the messages that hold the memory have yet to finish on it. Cancelling the call's context gives a code that callers don't retry.

**Cost.** Fewer large calls run at once. In the tester's flood, on two busy cores, about 1,000 were stored where 6,000 had been, and the rest were refused.

**Tests.** `grpcapi.ALargeMessageCountsAgainstItsCallersMemory` and `grpcapi.ACancelledCallIsChargedUntilItsWorkIsDone` fail without their fixes.
