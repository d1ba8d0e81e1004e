# Replies that waited for a slow caller took a node to several times its memory

**Found by** a tester of this round, on real processes: one node of 256 MiB with 400 features, and callers that read slowly. It peaked at 1,343 MiB with small HTTP batches, and at 876 with unary gRPC calls.
We had just tried gRPC with 300 features and callers that read at once, and had seen no more than 338 MiB of 512.

**Cause.** A request's charge against its caller's memory ended when its reply was made, not when that had left.

**Fix.** A small batch keeps its charge until the write returns, in both HTTP servers. A unary call's charge lasts until gRPC frees the reply's buffer, or the connection ends.

**What we dropped.** By its source, gRPC may not free what is queued when a connection fails. At first the garbage collector ended those charges, but an idle node collects only every two minutes.

**Measured** with the tester's script, one run each: 79 MiB for HTTP, and 76 for gRPC. The batches had a timeout of 0.3 s, since each one that is refused now waits for most of the script's 10 s.

**Cost.** A caller that doesn't read gets `overloaded` or `UNAVAILABLE`, and so do others with its token, or all without TLS, until its write times out or its connection ends. A gRPC call allocates a little more, which wasn't timed.
A gRPC reply of up to 1 KiB isn't followed, and a compressed one only until it is compressed.

**Tests.** `server.ABatchKeepsItsMemoryUntilItsReplyHasLeft` and `server.AUnaryCallKeepsItsMemoryUntilItsReplyHasLeft` failed before.
