# K60: what proxies send, and two limits that weren't the documented ones

**Found by** the list of known bugs, and its leads.

| how it showed | cause | fix |
| --- | --- | --- |
| a line end after a body got 400 | net/http forgives one only if it read the POST before it | Express skips them |
| gRPC with gzip failed | the compressor wasn't linked | it is |
| headers of 20,000 bytes passed the limit of 16 KiB | net/http adds 4 KiB of slack | they are counted |
| a head that trickled past 4 KiB got 20 s, not 10 | the time began again when Express handed it back | the deadline goes with the connection |

`/v1/explain` already took nulls, by its code.

**Tests.** `server.WhatCallersAndProxiesSend`, `server.ARequestThatMovesToNetHTTPKeepsItsDeadline`.

**Still open.** A TLS proxy that offers both `h2` and `http/1.1` gets HTTP/1.1, which can't carry gRPC. Choosing `h2` would also move curl and most HTTP libraries, which offer the same, off Express, and would need one HTTP/2 server for both APIs. That wasn't tried. `server.AProxyThatOffersBothProtocolsCanCarryGRPC` shows it.
