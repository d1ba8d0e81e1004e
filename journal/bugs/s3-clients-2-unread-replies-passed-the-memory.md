# Replies that wait for a slow caller take a node to several times its memory

**Fixed**, for gRPC at the second try.

**Found by** a tester, on real processes: one node of 256 MiB with 400 features, and callers that read slowly. It peaked at 1,343 MiB with small HTTP batches, and at 876 with unary gRPC calls.
We had just tried gRPC with 300 features and callers that read at once, and had seen no more than 338 MiB of 512.

**Cause.** A request's charge against its caller's memory ended when its reply was made, not when that had left.

**Fix for HTTP.** A small batch keeps its charge until the write returns, in both HTTP servers. The tester's script then peaked at 79 MiB, in one run. The batches had a timeout of 0.3 s, since each one that is refused now waits for most of the script's 10 s.

**Cost.** A caller that doesn't read gets `overloaded` or `UNAVAILABLE`, and so do others with its token, or all without TLS, until it reads, its calls time out or its connection ends.

**What we first tried for gRPC.** A unary call's charge lasted until gRPC freed the reply's buffer, or the connection ended. The script peaked at 76 MiB.
By its source, gRPC may not free what is queued when a connection fails. At first the garbage collector ended those charges, but an idle node collects only every two minutes.

**Why it was undone.** We assumed that gRPC frees every buffer while the connection lives, and it doesn't. [Calls that timed out leaked their charges](s3-load-1-timed-out-grpc-calls-leaked-memory.md) until the node refused every call.
That takes only plain use, while this bug takes long replies and a caller that goes on sending without reading.

**Fix for gRPC.** gRPC has no sign for every end of a reply, but HTTP/2 has: the server's last frame on the stream, a reset from either side, or the connection's close. The server now watches the frames' headers, and a charge lasts until one of those.
That also covers compressed replies, errors, and streams that end with unread replies, which had the same bug. With 400 features and 256 MiB, unread calls had peaked at 527 MiB and unread streams at 735. Both now stay under 85.
The idle node admitted 428 calls at once before and after each of: closed windows, unread sockets, timeouts, resets and dropped connections. Under TLS, and through the relay from net/http, its room came back whole too.

**Tests.** `server.ABatchKeepsItsMemoryUntilItsReplyHasLeft`, `server.AUnaryCallKeepsItsMemoryUntilItsReplyHasLeft` and `grpcapi.AnUnreadReplyIsChargedUntilItsStreamEnds` failed before the fixes.
