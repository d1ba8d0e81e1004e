# Idle connections kept new scorers and probes out of a proxy

**Found by** the trial as a fraud team, on 0.6.

**How it showed.** During a stall of 3 s, 72 Python clients opened all of a proxy's 4,096 connections. For two minutes afterwards `/healthz` got no reply, and `connect` failed with an error about `Content-Length`.

**Cause.** The libraries never closed an idle connection, and the server never gave up one that had made a call. Without tokens, callers could take every place, and the port then refused a connection unread, in a reply without a length.

**Fix.** There are three parts.

- A library reopens only its two spare connections when the server closes idle ones, and backs off first. At first it also closed idle ones itself, which [failed bursts](0.6-callers-6-bursts-outrun-a-librarys-dials.md).
- A port has a few more places than callers can take, so it reads every new connection. A probe is answered, and a call gets the usual `overloaded` error. That was already so under TLS, and the port's own two refusals are deleted.
- If a caller has its share, one of its own idle HTTP/1.1 connections makes room. Taking another token's would let a flood close everyone's spare connections.

A session doesn't note the time of each request. It looks once a second whether it is idle, and says so only then.

**Cost.** Each HTTP/1.1 connection has a timer every second in place of every ten, and each request tests one flag.
A request that meets the closing of its connection is `unknown`, as at the idle timeout. Idle connections of HTTP/2 and of Go clients keep their places.

**Test.** `server.AFullNodeAnswersProbesAndTellsCallersWhy`, `server.IdleConnectionsKeepNoNewCallerOut` and `server.OnlyACallersOwnConnectionThatHasIdledForAWhileMakesRoom`.
The libraries' part is `clients.EveryLibraryPassesTheSharedCases`, in the case "A burst opens its connections at once, and the next one finds them open".
