# A graceful stop can drop a request

**Found** in the list of known bugs, as what [an earlier fix](K52-stop-lost-requests.md) left. **It was left open.** Nothing acknowledged is lost, and a retry with the same id is safe.

**HTTP/1.1** can tell a caller to leave only in a reply. A connection that stays idle through the drain must be closed unwarned, and a request may be on its way. No server can prevent that. `server.LimitAStopDropsARequestThatMeetsItsClose` shows it.

**Java 17.0.15** [fails its HTTP/2 requests in flight at any `GOAWAY`](../http-and-grpc.md). That wasn't staged again, and has no test.
Left to try: for Java's user agent, hold the `GOAWAY` back until no stream is open. That could narrow the race to HTTP/1.1's, and not end it.

**Weighed later, and not built.** A reply that is sent unasked before the close would tell that request that nothing was stored. It would still fail. A 408 also reads as the caller's own mistake, which callers drop, and clients that now retry a closed connection might stop doing so.

**Since then** it is listed as a [limit](../../docs/limits.md).
