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

## A proxy that offers both protocols

**How it showed.** Through Traefik, which offers the nodes `h2` and `http/1.1`, all 50,000 gRPC calls got 404.

**Cause.** The node chose HTTP/1.1, since its HTTP/2 was gRPC's server, which has no HTTP API. A handshake doesn't say which API will follow, and a proxy may send both.

**Fix.** Such a dialer gets HTTP/2 from net/http, which serves the HTTP API and relays gRPC's calls to the gRPC server over a connection in memory. Requests that share a connection are charged to their token's memory.
Dialers that offer one protocol are served as before. Through Traefik, none of 50,000 calls of either API failed.

| rejected, from the libraries' source | why |
| --- | --- |
| gRPC's own `ServeHTTP` | It reads a request's body into a buffer without a bound, which would undo [K23](K23-K39-callers-memory.md) |
| `httputil.ReverseProxy` | It may flush the headers of a reply that has only trailers, and gRPC needs those to end the stream |

**A sibling,** from reading: under HTTP/2 a write deadline ends a stream even between writes, so an export now clears its deadline after each.

**Cost.** curl and most HTTP libraries offer both too, and so leave Express. One node's CPU time for a call, with 50 callers on four cores of a shared machine, one run each:

| the dialer offers | HTTP before | HTTP now | gRPC before | gRPC now |
| --- | --- | --- | --- | --- |
| one protocol | 72 µs | 77 µs | 122 µs | 118 µs |
| both | 79 µs | 249 µs | 105 µs, if it ignored the node's choice | 332 µs |
| both, as Traefik | 867 µs | 288 µs | failed | 347 µs |

**Tests.** `server.AProxyThatOffersBothProtocolsCanCarryGRPC`, `server.OneConnectionCarriesBothAPIs` and `server.AProxysStreamsAreBoundedAndLeaveRoomForOthers` fail if the node chooses HTTP/1.1.
