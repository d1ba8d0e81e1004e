# Cold connections

**Problem.** With TLS, 1,000 callers had a p99 of 6 to 7 ms, against about 2 without. Encrypting a request and its reply needs under 1 µs, yet TLS and its wrappers took a sixth of a front thread.

**How it was found.** In a profile, functions that only pass a call on had 0.2 to 0.3 µs of their own: `Overhead`, which returns 16, took 0.24. That is one cache miss each.
A connection is used every 6 ms, and its request passes through about 25 objects, each found only by way of the one before.

**Decision.** Each connection lists those objects once, in a footprint, and fetches them side by side: one list when something arrives, and one just before the reply is encrypted. Connections share one `tls.Config`, and looking up a token allocates nothing.

| option | verdict |
| --- | --- |
| Our own record layer on the handshake's keys, or the kernel's | Not built. Go gives the keys out only through its debugging log, and key updates, alerts and TLS 1.2 would be a second way to serve a request |
| **Fetch the library's objects** | Reflection finds them by the names of private fields, and nothing is read or written. If Go renames one, requests get slower and a test fails |
| One list, fetched when the request arrives | In profiles of a starved host, TLS's writing took 0.28 to 0.32 of the system call's time, as with no list. Fetched when the reply is queued, 0.26 with the fetching; just before it leaves, **0.20** |
| Remember each connection's token | The digest is 0.2 µs once the token is in the cache. Not worth a second place that must follow a revocation. [It was built later](a-requests-cost.md) |
| A shorter way to write an `ok` value | 1.12 and 1.20 µs a reply, against 1.17 and 0.92. Dropped |

The change by itself, with the second list still fetched early, on a calm host, in single runs of 9 s at 169,000 events/s. Times are in ms, and the generator's CPU in µs a request:

| | p50 before; after | p99 | generator's CPU |
| --- | --- | --- | --- |
| Go clients with TLS | 0.94; 0.85 | 3.82; 1.81 | 39; 36 |
| HTTP with TLS | 1.03; 0.93 | 2.75; 2.37 | 29; 28 |
| Go clients, with a node killed | 0.81; 0.80 | 2.17; 1.63 | 34; 32 |

So the 6 to 7 ms were partly their host's. The profiles show a gain of only about a twentieth, but a thread that is 85% busy feels that.

## Socket to socket

Profiles of a lone node and its generator with TLS, in µs a request. The host withheld three to seven cores, which makes every line about 1.6 times a calm host's, so compare the shares.
The roofline's system calls are [a C program's](front-threads.md#what-a-call-costs-and-what-is-left-to-take).

| a front thread | HTTP before | after | relayed, after | roofline | tried |
| --- | --- | --- | --- | --- | --- |
| the write, with loopback's delivery | 13.2 | 11.2 | 9.0 | 7.8 | nothing new. Over half is the receiver's TCP |
| the read and epoll | 4.3 | 3.5 | 5.3 | 2.5 | see below |
| TLS and wrappers, reading | 3.4 | 2.1 | 1.5 | 0.5 | footprints. The library allocates 24 bytes for each read, also for one that finds nothing |
| the same, writing | 3.7 | 3.6 | 2.0 | 0.5 | a footprint of its own, after this profile |
| fetching | | 1.1 | 1.5 | 0 | |
| the token and the role | 1.2 | 0.4 | 0.2 | 0.1 | no allocation |
| the head and JSON, both ways | 3.9 | 3.1 | | 2.4 | the last option above |
| checking, hashing and queueing | 3.0 | 2.6 | 1.9 | 1 | nothing |
| frames, values, and changing threads | 5.9 | 5.6 | 4.0 | 1 | Building the reply on the thread that took the request: 6.5 against 6.7, so it was removed. By arithmetic, frames for each thread cost as much, or add 0.1 ms |

A relayed read has 1.9 µs that HTTP's lacks. When a second small segment comes before the first was answered, Linux acknowledges both from inside `recvfrom`.
So a backlog makes each call dearer at both ends. No socket option turns that off.

A Go client's process took 54 µs in the same profile: 19 in its socket's system calls, 5 in TLS, 3.5 in Go's scheduler, 9 in the generator's pipes and polling, and 17 in the client, with no function over 1.

## More threads lost again

A node has four cores to give out, and five threads that poll if two workers are on duty. These runs put one more front thread on the two shared cores. They were on the host of the first table.

| p99 in ms | two fronts | a third that sleeps | a third that polls |
| --- | --- | --- | --- |
| it serves the spare links, and a node is killed | 1.63 | 3.01 | 2.19 |
| the same, and a node is paused | 4.58 | 7.55 | 7.65 |
| it has two sevenths of the Go clients, with TLS | 1.81 | 4.86 | 3.17 |
| the same of HTTP's | 2.37 | 4.74 | 4.13 |

The first idea looked perfect on paper. A Go client's spare links carry nothing until a node dies, and then exactly one front's load, so no connection has to move.
But the thread waited for a core for up to a quarter of the time. It is the commit "Serve relays' spare links on a thread of their own".

The same accounts showed that a front thread could be the one without a core: it lost its own by sleeping once, and the second worker kept it. That worker now gives way. The gain wasn't timed by itself.

**Left.** A tied goroutine changed threads at 0.4% of its yields if it was a front, 2% if a worker, and 3.6% if the loop. On a starved host that took 0.5 to 2 ms at the median.
