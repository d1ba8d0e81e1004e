# HTTP and gRPC on the front threads

## The problem

Most scorers aren't written in Go, and each sends one event at a time. At 165,000 events/s on a quiet machine, HTTP had a p99 of 13 to 38 ms and gRPC streams
10 to 14, and only 85% to 91% of unary calls were `ok`. A request cost its node 27 to 32 µs over HTTP, 40 with TLS, and 49 as a unary call.

There were four servers: net/http, [a faster one](http-in-rounds.md) for plain requests, net/http's HTTP/2, and the gRPC library's. A gRPC call that came through the third
was relayed to the fourth over a connection in memory. To charge for a call's memory we scanned the frames that the library read and wrote, since it doesn't say when a reply has left.
Two faults of stock clients lay in net/http's HTTP/2 as well: its limit of 100 requests, which bounded our memory, and a `GOAWAY` without warning.

## The design

A front thread reads, decrypts, parses and hashes a request, and later encodes and writes its reply. For HTTP/1.1 that meant moving the existing server of plain requests.

| for gRPC | |
| --- | --- |
| Tune the library | It had workers, static windows and our codec already. Each call still passes a reader, a handler and a writer goroutine |
| The library behind a connection that the thread feeds | Adds a hop and removes none |
| **Our own HTTP/2, on `golang.org/x/net`'s framer and HPACK** | Streams, flow control and lifetime are about 800 lines. It replaces two servers, the relay and the scanner |

Only the last was built. Requests that need a goroutine (operators' calls, large batches, health, reflection) get one through a bridge, so they use the same connection code.
Requests of gRPC are decoded with `protowire`, with no map and no copy. A fuzz test holds that to the library's reading, and another test fails if the proto file gains a field.

Other systems than Linux had a second path without epoll, for links and for HTTP. They now get the same threads on `poll`, and that path is gone.
It was tested only by building it on Linux.

## Stock clients

| fault | cause and fix | before | after |
| --- | --- | --- | --- |
| Java 17 with 200 requests in flight | It fails those past the server's limit. Each request is now charged when it opens, so the limit can be 4,096 | 693 of 3,000 stored | 3,000 |
| Node's `http2` through six graceful stops | A first `GOAWAY` that refuses nothing, and the last only once all is answered | 55 failed | 14 |
| the same | Replies are also held for four pings before that | | 0, 0 and 0 |

The warning that RFC 9113 recommends was not enough, against our guess. Node queues a request, and writes it on a later turn of its loop. If it reads any `GOAWAY` between the two,
it fails the request itself. That is our reading of the failures that were left. Most requests follow a reply, so holding replies empties that queue.
One that something else sets off in that same turn can still fail, unsent.

A gRPC channel keeps its connection for ever, so a restarted node got no callers back. Connections now end after 4 to 6 minutes, those of HTTP/1.1 too.
Those of HTTP/2 without gRPC don't, since Java 17.0.15 fails its requests at any `GOAWAY`. For the same reason a stopping node sends it after the drain delay, not during it.
Without TLS, Java offers an upgrade to HTTP/2 in every request, which sent each to net/http. Those now count as plain.

## Where it stands

**The target of 2 ms at 165,000 events/s is not met.** Three nodes of six cores, 1,000 connections, young state. No answer was wrong.
The host took CPU from us in most runs, so each p99, in ms, has the stolen cores in brackets. Over 0.1, a run counts as starved.

| way | 165,000/s, three runs of 8 s | 110,000/s, a fifth of them reads, one run of 5 s | its reads | node's µs an event at 165,000/s | the generator's |
| --- | --- | --- | --- | --- | --- |
| HTTP | 6.0 (0.3), 668 (3), 1,155 (3) | 1.99 (0.05) | 1.31 | 29 | 47 |
| HTTP with TLS | 109 (0.5), 1,081 (2), 1,425 (3) | 3.6 (0.1) | 2.7 | 27 | 49 |
| gRPC streams | 5.7 (0.15), 9.5 (0.3), 24 (4) | 2.05 (0.1) | 1.16 | 28 | 44 |
| unary gRPC | 5.8 (0.15), 9.5 (0.15), 13 (1.5) | 2.7 (0.1) | 1.58 | 28 | 46 |

All answers were `ok`, except in the three HTTP runs over 1,000 ms (64% to 89%). Two runs on a quiet host, just before these, gave HTTP 3.65 and 3.87 at the peak.
At 55,000/s, HTTP had 1.77 and unary gRPC 1.85, with reads at 1.13. The node's CPU includes polling. The old servers weren't run in turn with these, and neither was a gRPC server that does nothing.

HTTP collapses on a starved host and gRPC doesn't. A connection of HTTP/1.1 carries one request, so its system calls can't be shared when a node falls behind.

## What a front thread pays

From one profile of HTTP, with both threads saturated, on a host that took about a core. The system calls' share is an estimate, since the profile mixes them with the links'. So is the last row's roofline.

| µs a request | measured | roofline | what was tried |
| --- | --- | --- | --- |
| writing the reply, which on loopback delivers it too | about 13 | 4.5 | nothing in the node. A round's replies go to different sockets, so no call can be shared |
| reading, and epoll | 8 | 4.1 | 8 sockets a round in place of 64: no gain |
| decoding JSON | 3 | 2.4 with the encoding | plain tokens are read without the library: 1.7 µs became 1.15 in its benchmark |
| encoding | 3 | | names aren't escaped: 1.48 became 0.77 |
| checking and hashing; taking the replicas' replies | 3; 2.5 | 1; 1 | |

For unary gRPC, HPACK's encoder took 1.7 µs and the framer's reading 1.3. With 1,000 connections, each one's tables are cold by its next request.
Headers are now spelled out, and the commonest frames skip the framer (`471696e`). The gain wasn't timed by itself.

| front threads, sleeping when idle, one starved run each | cores used | cores' worth of waiting for one | p99 |
| --- | --- | --- | --- |
| 2 | 1.81 | 0.04 | 184 |
| 3 | 2.14 | 0.37 | 9.4 |
| 4 | 2.28 | 1.01 | 17 |

So two are near their limit at the peak, and a third competes with the workers. Two that poll were kept, since they did better on a quiet host.
The next things to try are a real network, where a write doesn't run the receiver, and nodes of eight cores.

## A gRPC server that does nothing

`internal/testing/load/idlegrpc` is grpc-go with its defaults, and answers each event at once with a reply of the usual size. Three of them ran on the nodes' cores, and the generator sent them the same 169,000 unary calls a second on 1,000 channels.
In one run of 5 s, its p50 was 2.0 ms and its p99 30. The cluster, just before, had 1.1 and 3.7. Both had about 0.15 cores of steal. Against the idle servers the generator was 6 ms late, since it words each made-up value as a wrong answer.

## The proxy

It is a node's entrance with a Go client behind it, so it has no server code of its own. In one quiet run, beside 80,000 other events/s, it added 0.42 ms at the median, against a target of 0.3.
That run's p99s were spoiled by one stall of 70 ms that all callers saw, and whose cause wasn't found.
Its client then read replies on a goroutine, which woke the front thread.

Now a front thread serves its links and its hedging timer, and [several share one client](proxy-threads.md). Two proxies with default settings carried 4,000 events/s, and 4,000 others went straight to the nodes, beside 153,000 more over HTTP.
Runs of 6 s, in ms:

| | p50 through a proxy; without | p99 through a proxy; without |
| --- | --- | --- |
| a calm host | 1.09; 0.92 | 3.17; 3.17 |
| the same | 1.09; 0.95 | 2.51; 2.22 |
| half a core of steal | 1.71; 1.46 | 6.21; 5.66 |

The build before wasn't run in turn with it. Each load was its own `velocity load --via http`, the first with `--through`.

Six proxies carried 20,000 events/s while a node was paused for 2 s, and again while one was killed. All answers were `ok`. The p99s were 2.2 and 2.0 ms, and the longest calls 8.7 and 10.6.
