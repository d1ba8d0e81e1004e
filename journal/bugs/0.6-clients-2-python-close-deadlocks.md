# Python's `close` could hang in a signal handler or a forked child

**Found by** the test of the clients, on 0.6.

**How it showed.** About one `close` in sixty in a SIGTERM handler never returned, and one in ten in a forked child.

**Cause.** `close` took a lock that each call held while it woke the loop. A handler runs on the thread that holds it, and a child inherits it locked.

**Fix.** The lock is gone. It kept a call from being handed to a loop that had stopped, and now the caller's wait has its own deadline. `close` only sets a flag and posts to the loop, in the asyncio client too.

**Cost.** `close` returns a moment before the sockets are closed.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A signal handler may close the client".
