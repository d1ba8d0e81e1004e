# How far the way in is from its floor

**Problem.** At 165,000 events/s, a node spends 26 to 30 µs on an event from 1,000 callers with TLS, and 15 to 17 on one from a busy client. That leaves six cores no margin.
Each node takes a third of the calls, so a call's way in costs about 35 µs. [The last attempt](a-requests-cost.md) took off 3, but couldn't resolve a change of under 1 µs.

**Result.** Sockets and TLS cost 1 to 4 µs more than in a bare program, mostly since [other cores write the replies](shared-writes.md). Of the rest, only the number of flushes is worth over a microsecond a call.
A busy node now [flushes less often](#flushes), which saves 0.2 to 0.3 of its cores at the peak.

## The floor

A Go program of fifty lines answered 333 connections on two threads, at 55,000 calls a second from three polling threads. It read 480 bytes, and wrote 800 some 600 µs later, on loopback.
Beside it is a lone node's profile at that rate, on the same cores with no steal. The figures are µs a call.

| | bare, in three runs | bare with TLS | the node, over HTTPS |
| --- | --- | --- | --- |
| epoll | 1.2 to 1.4 | 1.1 to 1.3 | 1.0 |
| reading | 1.4 to 2.1 | 3.3 to 4.1 | 4.0, of which 1.5 is the system call |
| writing | 7.7 to 9.4 | 8.9 to 11.3 | 12.5, of which 10.0 is the system call |
| **sockets and TLS** | 10.4 to 12.9 | 13.3 to 16.8 | 17.5 |
| the head, the token and JSON | | | 2.3 |
| checking, hashing and queueing | | | 3.0 |
| frames and values | | | 3.8 |
| the reply, and its line | | | 3.0 |

A lone node has no links. By the figures for [flushes](#flushes), links and small frames add about 9 µs a call on three nodes.

Over half of a write is the caller's TCP, which loopback runs on the sender's core. In turn, the caller's core runs the node's.
In another profile the largest parts were acknowledging the request (1.5), waking the caller's epoll (1.3) and two timers (0.9). No socket option reaches those.
io_uring would save entering the kernel and finding the file, which were 0.5 of the write. It wasn't built again: it [gained under 1 µs before](front-threads.md#what-a-call-costs-and-what-is-left-to-take), and a ring belongs to a thread, which a goroutine may leave.

**Why costs move with the host.** The virtual machine's cores aren't tied to the host's. A cache line passed between two of them in 25, 60, 170 or 280 ns, depending on the pair and the moment.
The same benchmark of JSON took 0.77 µs on one core, and a second later 1.18. So whole runs can't be compared to better than a quarter.

## Variants that take turns

One build had each variant behind a switch, and all processes changed to the next by the wall clock. Both sides thus meet the same host and the same state.
It timed each stage of a call, and for each turn it divided the threads' time by their calls. With turns of 20 ms, the median turn's cost for the same code differed by up to 0.4 µs.

The build, with the bare program, is `3357180c`. The next commit removes it.

These are changes in µs a call, on a lone node with TLS and 333 callers, at 40,000 or 45,000 calls a second. The host was busy, so an HTTPS call cost 38 to 40 µs. Semicolons divide runs.

| variant | change | verdict |
| --- | --- | --- |
| **No reflection into `crypto/tls`** | HTTPS +1.1; +1.8. Relayed +0.8. gRPC +1.2 | It stays. It gained in every run, about 3% of a call |
| A thread answers its finished HTTP calls as a batch, and fetches their memory side by side | 0.0; −0.3 | Lost |
| That, and the thread which took a call also fills in its reply | −0.1; +0.1. The second part alone, over gRPC: −0.5 | Lost, [as before](cold-connections.md#socket-to-socket) |
| No second read of TLS, which finds nothing | −0.1; +0.2, of which the read's own part is −0.3 | Lost. It isn't safe either, since TLS may hold a second request |
| No time of arrival from the kernel | +0.3, so nothing | It stays |

**Wrong guess.** Counting the cache lines that a call moves between cores promised 2 µs from the second and third rows together. They are fetched side by side already, so fewer of them save little.

These were timed apart:

| change | before | after |
| --- | --- | --- |
| **A connection's lone gRPC call takes nothing from the node's quota of memory.** Both front threads had taken its lock twice for each call. Opening and ending a call, in two pairs of profiles | 1.34; 1.25 | 1.13; 0.62 |
| **A gRPC reply's memory is fetched at once.** Answering, in the same profiles | 4.18; 4.23 | 4.06; 3.49 |
| **JSON's names and commas are read in fewer steps.** `BenchmarkEvent`, in turn | 0.77; 1.18; 1.19 | 0.61; 1.01; 1.02 |
| Times and `ok` values worded by hand. `BenchmarkEventReply`, in turn. It wasn't worth its 25 lines | 0.70; 1.02; 1.03 | 0.62; 0.84; 0.83 |

The quota's lock now polls before it parks, as the others on a request's path do. That wasn't timed.

## Where a call waits

Three nodes of six cores on `deep` state, with 1,000 HTTPS callers at the peak, for 60 s in turns of 230 ms. The host withheld 0.4 cores, so this shows a node without margin.
Each cell has the p50 and the p90 in µs. The cores are a node's, without polling.

| variant | in the socket | for a flush | in the cluster | for its thread | for the write | at the caller | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 95, 425 | 108, 227 | 1,038, 2,972 | 80, 317 | 149, 567 | 1,640, 4,675 | 4.99 |
| flushes 100 µs apart | 132, 491 | 59, 174 | 1,238, 3,538 | 103, 341 | 195, 609 | 1,954, 5,189 | 5.26 |
| flushes 330 µs apart | 80, 440 | 174, 329 | 967, 2,972 | 67, 295 | 132, 547 | 1,640, 4,675 | 4.79 |
| polling without yields | 103, 528 | 112, 235 | 1,195, 3,928 | 87, 367 | 161, 631 | 1,887, 6,394 | 5.04 |
| the loop writes no replies | 167, 728 | 117, 284 | 1,238, 3,794 | 117, 457 | 273, 901 | 2,170, 8,443 | 4.89 |
| the workers write none | 161, 782 | 117, 284 | 1,282, 3,664 | 117, 440 | 244, 870 | 2,170, 8,155 | 4.93 |
| a front thread writes all of a round's replies at once | 143, 703 | 117, 263 | 1,075, 2,972 | 108, 457 | 117, 395 | 1,887, 5,373 | 4.86 |
| it writes only three in a round | 80, 218 | 103, 210 | 1,002, 2,677 | 70, 218 | 195, 1,529 | 1,698, 4,841 | 5.03 |

So [shared writes](shared-writes.md) earn their place, and the order of a front thread's work only moves the wait from one stage to another. Most of a slow call's time is in the cluster.

## Flushes

A flush is a frame to each replica, with its replies and its turns on the workers. By the table above, 2,000 fewer a second saved 0.2 cores. So one costs about 100 µs, or as much as three calls.

Three nodes that didn't poll, as under a CPU quota, shared nine crowded cores and a disk. They took 45,000 HTTP calls a second, for 16 s in turns of 100 ms.

| gap, µs | a node's cores | its front threads' µs for a call, without writes | the caller's p50, ms |
| --- | --- | --- | --- |
| 200 | 2.47 | 50.6 | 5.8 |
| 330 | 2.39 | 47.3 | 4.2 |
| 450 | 2.28 | 45.4 | 3.8 |
| 700 | 2.18 | 42.6 | 4.5 |

With the files in RAM, the p50s were 2.8, 2.2, 2.0 and 2.0. So where cores are short, a longer gap makes answers come sooner.

The full case then ran on a calm host, for 75 s in turns of 600 ms. The gap was crossed with three places for the second worker's work. Each cell has the figure for 200 µs, and then for 330.

| the second worker | a node's cores | the caller's p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| on the shared cores | 4.84; 4.52 | 1.00; 1.04 | 1.43; 1.43 | 3.54; 2.25 |
| on a core of its own | 4.82; 4.60 | 0.97; 1.04 | 1.38; 1.38 | 3.19; 2.02 |
| on the shared cores, and the idle loop counts too | 4.95; 4.63 | 1.04; 1.11 | 1.43; 1.53 | 2.33; 2.97 |

The cores and the p50 agree in all three. Each p99 rests on 18 turns, so it is weaker evidence. With no second worker, and the loop and the front threads counting between polls, the p50 was 1.24 and the p99 3.93.

**Decision.** The gap grows from 200 to 450 µs as a node's front threads go from 50% to 90% busy. Reads, and 32 calls, still leave after 200 µs.

| option | verdict |
| --- | --- |
| A longer gap always | A node with cores to spare would only answer later |
| A step to 300 µs at half busy | [It was built and removed](full-frames.md#the-gap), after separate runs in which its side had more steal. That verdict was wrong |
| A share of the time that answers take | Not built. It would also notice crowded cores while the front threads are idle, but it would slow a quiet cluster that spans zones |
| **By how busy the front threads are** | The gateway's meter has that already. It also rises when a node is down, under a quota, and when the host withholds cores |

A build whose gap grew from 60% to 90% busy then took turns with two fixed gaps, on a calm host. It chose about 300 µs at the peak. The first case ran for 60 s, and the second for 20.

| case | gap | a node's cores | p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- | --- |
| HTTPS on `deep` | 200 µs | 4.73 | 1.00 | 1.38 | 2.68 |
| | growing | 4.56 | 1.00 | 1.43 | 2.50 |
| | 450 µs | 4.36 | 1.11 | 1.53 | 2.77 |
| HTTP on young state, with a quota of four cores | 200 µs | 4.03 | 1.38 | 4.84 | 14.2 |
| | growing | 3.92 | 1.38 | 3.08 | 11.9 |
| | 450 µs | 3.78 | 1.48 | 3.19 | 10.8 |

So 450 µs is too long for the peak, and the growth now begins at 50%, which should give about 330. That last setting wasn't timed against the others.
**The quota is still too small:** those nodes were throttled 336 times.
