# A proxy that had been paused gave up events whose stamps were right

**Found by** a test of the changes to stamps, on real processes. Release 0.6 didn't have it.

**How it showed.** A proxy was stopped for 3 s while ten scorers sent it twenty undated payments. It gave up seven or eight for their stamps, and the count was `ok` 12 or 13.

**Cause.** The proxy allowed a stamp the time for which its request had waited in the socket. That time is a lower bound. It is zero for a connection's first request and on net/http's path, and too short if later bytes have arrived.

**Fix.** A client that keeps events has a heartbeat, eight times a second. A gap of over 250 ms is a stall. For a second afterwards, a stamp may be behind by the time since the stall began, whichever way it came.
Turning the kernel's stamps on sooner would have mended only the first of the three cases.

A request of HTTP/1.1 also waits behind earlier ones on its connection, with no stall. So a stream notes when input first arrived during a pause, and a stamp is allowed that time too. A pipeline that stays with net/http, because each of its requests is chunked or large, still lacks this.

**Cost.** In that second the proxy also takes a stamp from a clock that is behind by less than the stall. The two look alike. The watch is asked only about a stamp that would be refused, so a usual request pays nothing.

**Tests.** `client.AStampIsAllowedTheTimeForWhichTheProcessStalled` and `httpapi.APipelinedStampIsAllowedItsWaitBehindOthers`.
