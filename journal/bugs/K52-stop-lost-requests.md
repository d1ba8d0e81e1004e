# K52: a graceful stop lost requests

**Found by** the list of known bugs.

**Causes.** SIGTERM closed idle HTTP connections at once, though a request might be on its way. The port stayed open for links, and accepted callers only to close on them. A gRPC stream went on taking requests until it was cut.

**Fix.** A draining node ends each HTTP connection with its next reply. After `--drain-delay` it closes the port, having first opened its own links to itself, and gives idle connections a second. A stream stops taking requests, answers those that it has, and ends with `UNAVAILABLE`. Requests that are left after 5 s get flagged replies.

Under 32 HTTP callers, three stops lost 25, 49 and 53 requests at `fcd9a36`, and none now.

**Cost.** A stop takes a second longer if a connection is idle. A request that meets the close at the end of that second, or a connection that the kernel had queued when the port closed, can still be lost: HTTP/1.1 has no way to warn them.

**Tests.** `server.SIGTERMLosesNoRequest`, `server.AStoppingNodeAnswersAllThatAStreamStarted`. `httpapi.DrainingEndsEachConnectionWithItsNextReply` replaces a test that demanded the early close.
