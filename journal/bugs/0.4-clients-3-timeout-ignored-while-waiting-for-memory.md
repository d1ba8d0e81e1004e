# A chunked event waited far past its timeout

**Found by** the test of clients. While batches filled a node's memory for requests, a chunked event with `timeout_ms=20` took up to 982 ms.

**Cause.** A body of unknown length was charged as the largest, and queued behind the batches for up to 5 s before its timeout began.

**Fix.** The node reads the first 16 KiB of a chunked event or read, which its connection is allowed anyway. If that is all, it costs nothing. A larger one takes free memory ahead of the queue, or else waits for at most half its timeout, and the wait is taken off.
A large batch that states a timeout is held to it too. One that states none still waits up to 5 s, since loaders would otherwise be refused after half a second.

**Cost.** A large request with a short timeout gets a 503 where it got a late answer.

**Test.** `httpapi.AnEventWaitsForMemoryOnlyWithinItsTimeout`, on a simulated clock.
In the find's script the slowest of 122 replies now takes 31 ms.
