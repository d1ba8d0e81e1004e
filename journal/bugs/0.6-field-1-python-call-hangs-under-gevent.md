# Under gevent, Python's first call never returned

**Found by** the trial as a fraud team, on 0.6.

**How it showed.** With gunicorn's gevent worker and `--preload`, `record` never returned, and the worker answered nothing else.

**Cause.** After gevent's patch the library's thread is a greenlet. The caller waited on a queue that was bound before the patch, and so blocked the thread on which the deadline's timer had to run.

**Fix.** The caller waits on a lock of the same kind as the thread, chosen at `connect`, with its own deadline.
There was a second flaw behind it. asyncio keeps its running loop for each real thread, so the program's own greenlets found themselves inside the library's loop, and a second client couldn't start one. The loop now hides itself while it waits.
If threads are patched and `select` isn't, nothing can work, and `connect` says so. gevent and uvloop now take all the shared cases.

**Cost.** The library calls `asyncio._set_running_loop`, which asyncio exports for other event loops.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "An event counts once, and a read counts nothing".
