# HTTP in rounds

## The problem

HTTP must carry 165,000 events/s on the cores that also count. An event cost the nodes 251 µs through HTTP and 99 through the Go client.
[interfaces.md](interfaces.md) had found that fasthttp saved only 11%, and blamed system calls. A profile of a real node showed more: for each request,
net/http wakes a thread and a goroutine to read it, starts another goroutine to watch for a hang-up, and wakes the first again to reply.

## Five servers

Each was put in front of one real node on five cores, with a generator on five others: 40,000 events/s, one run of 4 s each, on a machine that others were
using. The last four were throwaway builds, without access checks, and the last three without timeouts.

| server | CPU an event | more than through the Go client (46 µs) |
| --- | --- | --- |
| net/http | 107 µs | 61 |
| fasthttp 1.80 | 102 | 57 |
| our own loop, a goroutine for each connection | 99 | 53 |
| the same, but whoever gets the answer writes the reply | 92 | 46 |
| **an epoll set read every 150 µs, and the same writing** | 76 | 31 |

So the library hardly matters, and the wake-ups do. A request waits for its frame anyway, so it may as well wait in its socket, where it wakes nobody.
Event-loop libraries (gnet, nbio) weren't tried: the gain comes from choosing when to poll, and the port has to sniff, use TLS and reach net/http as well.

## Keeping it small

The fast server knows one kind of request, and never words a refusal. net/http serves a connection's first request and hands it over; at anything unusual, or
not allowed, the connection goes back with its unread bytes. So chunked bodies, `Expect`, browsers, the admin paths and every error of HTTP stay in the standard
library, and a fuzz test holds the small parser to net/http's reading of the same bytes. TLS works unchanged, because `crypto/tls` can go on after a temporary error.

Two things were needed to make waiting in the socket silent. The socket must leave Go's own poller, so its descriptor is duplicated and the original closed. And Go's
poller may see our epoll set only through a second, one-shot set; a nested set would wake it for every arrival.

## Smaller steps

| step | effect |
| --- | --- |
| Calls that are read together leave together (`Client.Together`) | Before, a batch's first event left alone and the rest waited 225 µs |
| Rounds follow the pool's gap instead of a fixed 150 µs | 151 and 150 µs an event, then 146 and 139 (three nodes of two cores, 20,000/s, files in RAM) |
| The reply is built in a buffer that its core has just used, not one that waited with the request | Encoding fell from 2.8 to 0.9 µs |
| Decoded strings point into the request | No allocation for an event |
| The generator sends from its pacer, and reads in rounds too | With the rest of its work, 70 µs a request became 58 (one run each, as in the table above) |

Intake was left alone: 0.8 to 1.0 µs and no allocation in its benchmark.

**The node's link to itself** still goes through TCP. All writes and reads on links were about 6% of a saturated node's profile, a third of them to itself, and a
link in memory would keep the dearest part, the wake-up. Serving the frame in place would save that too, but a node's stalled replica would then stall its callers. It wasn't built.

## Where it stands

Three nodes of six cores on a quiet 32-vCPU machine, an empty cluster, and one run of 6 s each. The first row is from before this work, by the benchmark's longer
method, and the replicas' own share has fallen since. The target of 165,000 events/s at a p99 of 2 ms is **not met**.

| way in | events/s | CPU an event | p50 | p99 |
| --- | --- | --- | --- | --- |
| HTTP, net/http | 54,000 | 251 µs | | 6.8 ms |
| HTTP | 54,000 | 185 | 1.5 ms | 3.7 |
| HTTP | 100,000 | 127 | 2.3 | 18 |
| HTTP | 165,000 offered, 82% served | 107 for each served | 131 | over 1 s |
| HTTP batches | 165,000 | 88 | 6.3 | 25 |
| gRPC streams | 165,000 | 86 | 12 | 86 |
| gRPC calls | 54,000 | 228 | 2.1 | 13 |
| Go client | 54,000 | 88 | 1.2 | 2.5 |
| Go client | 100,000 | 69 | 1.4 | 4.4 |
| Go client | 165,000 | 74 | 2.4 | 21 |

Near saturation a single request costs about 33 µs more than through the Go client, and an event in a batch 14. Of the 33, the kernel's write of the reply is 12, which on
loopback includes delivering it, and its read 3. JSON is 3, and most of the rest is the coordinator's work, which a Go client does in its own process. At lower rates the gap is
much wider, because three coordinators send three times the frames, and each frame wakes an idle core. Unary gRPC didn't move: its cost is in the library's goroutines and allocations.

The run at 165,000 left a fifth of the cores idle: the generator's 768 connections capped the rate once an answer took 5.6 ms. It now opens one for every 50 requests a second.
On one node at 70,000/s, that took the share served from 96% to 100%. The three nodes weren't measured again.

| tried at 100,000/s | CPU an event | p99 | served of 165,000 |
| --- | --- | --- | --- |
| As it is | 127 µs | 18 ms | 82% |
| Rounds always 500 µs apart | 124 | 7.2 | 83% |
| A round spread over goroutines from 6 sockets on, instead of 16 | 134 | 7.1 | 80% |
| One coordinator on a node instead of three | 126 | 10 | 83% |

None was kept. The medians were all 2.2 to 2.5 ms, and the unchanged design had a p99 of 6.3 ms in an earlier run, so the tails say more about the run than the design.
