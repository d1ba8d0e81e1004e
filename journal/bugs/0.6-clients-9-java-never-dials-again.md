# After a moment at its limit of threads, Java never connected again

**Found by** the test of the clients, on 0.6.

**How it showed.** A scorer couldn't start threads for two seconds, while its proxy restarted. Every call was still refused 40 s later.

**Cause.** The executor swallowed the error of `Thread.start`. The connection counted as opening for good, since its only timeouts were on the thread that never began.

**Fix.** That error is a failed dial like any other. Timeouts now come from the endpoint's own sweep, so they need nothing of a connection's thread.

**Cost.** None.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A client outlasts a moment without threads".
