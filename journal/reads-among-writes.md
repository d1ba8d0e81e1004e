# Reads among a thousand callers' writes

**Problem.** A read needs no sync, yet its p99 followed that of the writes: 3.4 ms against 4.0 for Go clients, and 5.0 against 6.4 for HTTP. The target is 1.
One sync ends a dozen calls on each front thread, and hundreds after a stall. The thread wrote all those replies, at about 10 µs each, before it looked at its sockets again.

**Decision.** Replies wait in a line. While there are reads, a round writes three of them, or an eighth of the line, and the reply to a read skips it.
A flush also sends its reads' frame first, so that the writes beside it aren't part of its cover.

Single runs of 6 s on one host, at 171,000 events and 40,000 reads a second, in ms. Every answer was `ok`. The last three rows are on top of the second.

| | Go clients: reads' p50; p99 | writes' p99 | HTTP: reads' p50; p99 | writes' p99 | stolen cores |
| --- | --- | --- | --- | --- | --- |
| neither change | 0.51; 3.55 | 6.78 | 0.68; 2.86 | 4.74 | 0.44; 0.31 |
| **both** | 0.44; 1.78 | 4.38 | 0.54; 1.69 | 4.70 | 0.10; 0.02 |
| a fifth core is given out, for the second worker | 0.41; 1.25 | 2.78 | 0.48; 1.45 | 4.29 | 0.03; 0.01 |
| that core goes to a third front thread | | | 0.43; 2.33 | 4.67 | 0.07 |
| **[calls with time are hedged later](hedging.md#short-stalls)** | 0.39; 1.02 | 1.81 | | | 0.01 |

The first row's host was starved, so the evidence is only the ratio: reads fell from 0.52 and 0.60 of the writes' p99 to 0.41 and 0.36. The two changes weren't timed apart.
The third row's host was calmer than the second's too. It leaves one core for all other work, which an aged node probably overruns, so it wasn't kept.

**Cost.** What passes the line delays it. By arithmetic, a backlog's replies wait up to 1.6 times as long. So the line is emptied in every round once 256 replies have left without a read. That limit came after these runs.

**Left.** HTTP misses because 70,000 requests a second nearly fill a node's two front threads: the writes' p50 is 1.2 ms, against 0.8 at 56,000. [Their profile](cold-connections.md#socket-to-socket) says what was tried.
A read also waits up to 0.2 ms for its frame. A shorter gap [lost](front-threads.md#what-a-call-costs-and-what-is-left-to-take).

**A bug found later.** The queue noted a read only when that made its flush due sooner, which never holds in a node. So for a time only a busy client's reads went first, and not behind 32 writes. The mend wasn't timed by itself.
