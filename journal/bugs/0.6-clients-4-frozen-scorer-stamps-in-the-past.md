# After a scorer's machine had stood still, its events were dated in the past

**Found by** the test of the clients, on 0.6.

**How it showed.** A scorer was stopped for 15 s with both of its clocks. Its next twenty payments were stored 15 s early, and their 10 s count was `ok` 1 each time.

**Cause.** Each connection read the server's clock once, and carried it on by the monotonic clock, which had stopped too.

**Fix.** The readings are deleted. Each send says how old its stamp is, and the server judges it.

**Cost.** A server of 0.6 ignores the age, so libraries are upgraded last. An event with a wrong stamp now costs a send.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A wrong clock stamps nothing".
