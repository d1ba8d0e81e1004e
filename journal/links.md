# Links: who writes, and when to give up

**Problem.** An event crosses two links, and the budget for the whole request is 2 ms at p99. A sender often holds a replica's
lock, so it must never wait for the network.

**Who writes.** `BenchmarkRoundTrip` in `internal/link`: a 1,000-byte echo over loopback, 4 threads of a busy 32-core EPYC, one run.

| option | round trip | allocations |
| --- | --- | --- |
| queue, and start a goroutine that writes | 55.5 µs | 2 |
| the sender tries one non-blocking write, and only a remainder goes to a goroutine | 22.6 µs | 0 |
| the same under TLS 1.3 | 24.5 µs | 2, in `crypto/tls` |

The direct write won. TLS can't do a non-blocking write, so `link.Socket` sits under it and collects the records, which
then take the same path as plain bytes. A coordinator's frames are only queued while its lock is held, and its flusher writes them after.

**When to give up.** Silence is counted in checks of a timer, not by the clock, so a process that was paused doesn't wake up and
blame its peers; and only time spent inside a read counts, so a busy handler isn't silence.

**Redialling.** One dial with a short timeout heals a black hole quickly but may never finish on an overloaded machine; one with a long
timeout waits out TCP's 1, 2 and 4 s between SYNs. So attempts overlap: each may take 5 s, and a new one starts every 500 ms.
