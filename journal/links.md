# Links: who writes, and when to give up

**Partly superseded** by [the loop](loop.md), which now reads and writes a node's links, with no replica's lock.

**Problem.** An event crosses two links, and the budget for the whole request is 2 ms at p99. A sender often holds a replica's
lock, so it must never wait for the network.

**Who writes.** `BenchmarkRoundTrip` in `internal/transport/link`: a 1,000-byte echo over loopback, 4 threads of a busy 32-core EPYC, one run.

| option | round trip | allocations |
| --- | --- | --- |
| queue, and start a goroutine that writes | 55.5 µs | 2 |
| the sender tries one non-blocking write, and only a remainder goes to a goroutine | 22.6 µs | 0 |
| the same under TLS 1.3 | 24.5 µs | 2, in `crypto/tls` |

The direct write won. TLS can't do a non-blocking write, so `link.Socket` sits under it and collects the records, which
then take the same path as plain bytes. A coordinator's frames are only queued while its lock is held, and its flusher writes them after.

**When to give up.** Silence is counted in checks of a timer, not by the clock, so a process that was paused doesn't wake up and
blame its peers; and only time spent inside a read counts, so a busy handler isn't silence.

A keep-alive every 400 ms on every link was much of a control seat's idle cost. Now an end owes one only after it was sent a frame, so a link in use
is still given up in about a second, and one that carries nothing in 15.

**Redialling.** One dial with a short timeout heals a black hole quickly but may never finish on an overloaded machine; one with a long
timeout waits out TCP's 1, 2 and 4 s between SYNs. So attempts overlap: each may take 5 s, and a new one starts every 500 ms.
With every packet dropped (`tc qdisc add dev lo root pfifo limit 0`, three nodes in a network namespace), the first event was stored
20, 471, 329 and 689 ms after holes of 0.5, 3, 7.3 and 15 s. One run each.

**Retransmission.** `TCP_RTO_MIN_US` is set after the handshake, on links only, because HTTP callers' delayed acknowledgements would cause needless
resends. I expected it to act at once, but `ss -ti` showed 204 ms on new links: the estimate only decays with each round trip. After 5 s, 17 of 18 links were at 12 to 24 ms.
