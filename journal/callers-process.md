# The processes of a thousand Go clients

**Decision.** The clients run in child processes of one thread each, and every thread of the generator polls on a core of its own. Its lateness at the peak fell from 1.2 ms to under 0.1 at p99.

## Child processes

In one process, eight lanes sent and four of Go's slots read all the answers. A trace of the kernel's scheduler showed the real cause: the process used 2.0 of four cores, and its threads still waited 410 ms a second for one,
often behind each other while a core was idle. So the aim became that no thread sleeps.

| design | verdict |
| --- | --- |
| Lanes read their clients' sockets themselves, as they do for HTTP | The cheapest. Not built, since it wouldn't be the client that users run |
| Several whole generators | Each would have its own hottest keys, and none could check another's |
| Children that share memory with the checker | Saves about 3 µs a request, and needs rings and a way to wake |
| **Children on pipes** | The lane makes, times and checks each request. A child only passes it to an unchanged `client.Client`, and the reply back. Both pipes count in the latency |

A child has one slot in Go's scheduler. To keep that from sleeping, a goroutine waits in Go's poller for a descriptor that it has just signalled, so each turn also finds the sockets that are ready. `runtime.Gosched` wouldn't look at them.
This spares each call one wake-up that a real scorer pays. A child doesn't collect garbage below 512 MiB, which would stop a hundred callers at once.

p99 at 169,000 events/s on a quiet machine, in ms, in runs of 5 s:

| | lateness | all |
| --- | --- | --- |
| one process | 1.2 to 1.6 | 3.5 to 3.9 |
| four lanes and eight children, placed by the kernel | 0.3 to 1.9 | 28 to 79 |
| three lanes and nine children, with a core each | 0.06 to 0.16 | 2.1 to 36 |

The kernel kept two pollers on one core for 100 ms and more. That was my only explanation for the second row, and it was half of it: the rest was [a storm of hedges](hedging.md#a-crowds-hedges-made-stalls-longer), which the old generator had been too slow to raise.
For HTTP, lanes that poll took the lateness from 0.8 to between 0.15 and 0.45.

A killed node costs each client about 45 µs at once. A child has 111 of them, so that adds up to 5 ms to its longest call, which no scorer would see.

The checker's maps took 1.5 µs a request in page faults, so it now has tables that are touched beforehand.

## The children's own queues

**Problem.** With TLS, the median second's p99 was 2.7 to 3.8 ms for 1,000 Go clients, and 1.8 for 1,000 HTTPS callers. We suspected the hedges, the clients' timers and the gateways' relay path.

The trial `f6400648` stamps each stage of a call, in the child and in the node. The kernel stamps the answer's arrival. These are from a run of 45 s at the peak on a calm host, in µs:

| stage | p50 | p99 | the longest stage in so many of the calls over 2 ms |
| --- | --- | --- | --- |
| from when it is due until the child starts it | 27 | 390 | 4% |
| checking and hashing | 5 | 10 | |
| the write, and the node's socket | 30 | 166 | 1% |
| gathering for a frame | 121 | 279 | |
| the replicas, with their syncs | 640 | 1,879 | 64% |
| back to the link's thread | 10 | 128 | |
| the node's write | 29 | 302 | 3% |
| **the answer waits for the child to read it** | 48 | 1,005 | 26% |
| the reply | 4 | 8 | |

Variants took turns every 0.37 s. The median turn's p99 was 2.29 ms, and **1.74 without the two waits for the child,** which is what HTTPS callers get. A child serves 111 clients on one thread, and is about 70% busy. No scorer has that queue.
The larger wait is also missing from the generator's lateness, since a child starts all the requests that it has before it reads any answer.

**All three suspects were wrong.** The median turn had 2.39 without hedges, 2.49 without their timer, and 2.33 without the checks of links and the reports. Only 0.22% of calls were hedged.
The relay path allocates nothing for a call. Most slow calls waited for the replicas, and that host has [spells of slow syncs](stalls-of-three-minutes.md#the-hosts-disk).
We didn't find out why the p99 is lower with a node dead. Two nodes then share the disk, in place of three.

**Decision.** The client is unchanged. A lane now gives its children requests in turn (`11e570b5`), which makes the generator's figures truer, and no real caller faster.
Each child still picks one of its clients at random, and the nodes get the same arrivals.

We also had a child read answers after every three requests (`4b410e62`), so that its queue would show as lateness. It did, but the looks cost a child time when it had none, and we removed them.
Both runs below had starved hosts, so neither shows the gain on a calm one.

| | before | **in turn** | answers first | both |
| --- | --- | --- | --- | --- |
| one lane at 55,000/s, and a node in RAM: calls over 2 ms | 6.6% | 3.8% | 8.0% | 8.8% |
| the wait to start at p90, µs | 158 | 85 | 316 | 201 |
| the wait to be read at p90, µs | 336 | 174 | 182 | 160 |
| the peak, with 0.75 cores of steal: the median turn's p99, ms | 10.8 | 7.4 | 11.3 | 17.9 |
| the wait to start at p90, µs | 536 | 354 | 1,857 | 2,603 |
| the wait to be read at p90, µs | 1,078 | 815 | 436 | 428 |

Huge pages for a child's heap showed no gain: 44.8, 38.5 and 41.8 µs a request, against 33.0, 43.2 and 38.5. Nor did writing to its pipe without telling Go's scheduler.

## Lanes that changed threads

With TLS or reads, HTTP's lanes were 0.5 to 1.7 ms late at p99. Lanes that poll didn't yield, so Go interrupted them all every 10 ms, and could give each another's thread and core.
They now yield as a node's threads do, and read three replies between looks at the clock. The bookkeeping of each second, which runs on their cores, yields too.
Together those took the lateness to between 0.10 and 0.17 ms in three runs at 211,000 requests a second, on another host. A fourth, with a stall, had 0.79.

## One client in a process

A process that only sleeps and makes 165 blocking calls a second was profiled on a starved host. Over half of its time was Go's scheduler and poller, waking and going back to sleep: 2.8 more sleeps for each call.
The write was 9%, and the hedge's timer wakes the poller for about three calls in four. All of it is about 1% of a core, so nothing was changed.

# Before that: one process

**Problem.** 1,000 Go clients at 165,000 events/s have a p99 of 3.5 to 3.9 ms, of which [the cluster's part](front-threads.md) is 1.6. Their process takes 51 µs a request. The roofline is a write and a read, 8.6 µs, plus encoding.

**What was done then.** The generator's lanes nap for 80 µs in place of 25. That saved 5 µs a request at 60,000/s, and adds 0.04 ms to the latency that it reports. The client is unchanged.
**No change was shown to lower the p99**, and nothing was measured at 165,000/s: the one set of runs at that rate had about 11 cores of steal, and no build kept up.

All figures are from ten cores of a busy machine, with 1,000 clients and one node, unless they say otherwise.

## Where the time goes

A profile at 60,000 events/s, with three lanes on five cores, in µs a request:

| | measured | roofline |
| --- | --- | --- |
| the write, with loopback's delivery | 5.5 | 4.5 |
| reads: one of the answer, and one that finds nothing | 1.1 | 4.1 with the next line |
| Go's scheduler and poller, with a goroutine woken for each answer | 2.8 | |
| checking, hashing and encoding | 1.1 | |
| setting and stopping the hedge's timer | 0.9 | |
| the rest of the client: queue, relay, link, locks, clocks and the reply. No function has over 0.6 | 8.2 | |
| the checker | 2.2 | |
| the lanes' naps | 1.3 | |
| the rest of the generator | 2.3 | |
| all | 25.4 | 8.6 and encoding |

Growing slices, which is all the allocation that showed, is 0.2 of that. The same rate cost 28 µs by the process's own clock there, and 38 to 44 later, with four lanes on six cores and mostly reads.
The earlier runs fit this: 6.4 cores at 80,000/s and 8.4 at 165,000/s are 24 µs for each added request, on top of 4.5 cores. So about half of the 51 µs seems to be threads that sleep and wake, and not work for a request.

## How lanes wait

60,000 requests/s, nine tenths of them reads, with the generator on six cores. Three runs of 2 s each, in turn. The other ways are in `12a510d1`.

| lanes | µs a request | p99 of lateness, ms | p99, ms |
| --- | --- | --- | --- |
| four, tied to threads, with naps of 25 µs (before) | 43, 44, 43 | 0.07 to 0.08 | 5.7, 4.5, 1.7 |
| **the same, with naps of 80 µs or more** | 39, 39, 36 | 0.12 | 0.9, 1.4, 2.1 |
| six plain goroutines, each with a timerfd | 50, 51, 50 | 0.12 to 0.18 | 2.2, 2.1, 108 |
| six plain goroutines on Go's timers, which one timerfd keeps sharp | 50, 50, 48 | 0.09 to 0.10 | 3.3, 7.3, 4.0 |
| four with a core each, and all other threads on the rest | 42, 43, 41 | 0.06 | 1.0, 14.5, 3.3 |
| four that aren't tied, and yield before Go interrupts them | 40, 41, 41 | 0.10 | 7.6, 4.4, 17.2 |
| four that displace other threads when they wake | 43, 44, 41 | 0.06 to 0.08 | 0.9, 3.7, 10.1 |

The finished change, in turn with the build before:

| | before | after |
| --- | --- | --- |
| µs a request | 38.2, 40.3, 40.1, 39.3 | 35.1, 34.6, 34.5, 33.3 |
| p50, ms | 0.29 to 0.30 | 0.32 to 0.34 |
| p99, ms | 0.8, 4.6, 1.6, 1.6 | 2.4, 7.8, 4.5, 0.8 |
| three nodes, 30,000 events/s: µs a request | 58.6, 55.7, 49.0 | 45.7, 47.8, 46.3 |
| the same: p99, ms | 291, 338, 1.3 | 16, 109, 118 |

So the first table's better p99 was chance. The stalls of over 100 ms came without steal, and with lanes on time. Tests were using the same disk, but the cause wasn't traced.
At 165,000/s a lane naps less often, and will save less.

## What lost

**Fetching a client's memory side by side** (`8871aa9a`). Once a second, a quiet client listed the 14 pieces of memory that a call changes, and each call prefetched them.
Whole runs couldn't tell the builds apart: 23.4, 21.3 and 22.0 µs against 21.8, 21.9 and 22.3. So one process switched every 40 ms, and timed each step. Mean µs, in three runs:

| | sending | taking the answer |
| --- | --- | --- |
| as it is | 13.6, 15.2, 15.1 | 5.1, 5.6, 5.7 |
| with prefetching | 13.0, 14.4, 14.3 | 5.1, 5.5, 5.6 |
| with no timer for hedges at all | 13.0, 14.4, 14.3 | 5.0, 5.4, 5.5 |

A fortieth of the process's time wasn't worth a hundred lines in six packages. The last row is the most that a cheaper timer could save in these steps, so none was built.

**Sparing a silent node** (`223d179f`). After 750 ms of silence, a node got one frame every 50 ms, as long as the others made a majority.
With three nodes of two cores, one client at 60,000/s and a pause of 3 s, the longest call was 18, 11 and 14 ms, against 9, 9 and 11 without it. All answers were `ok`. Memory wasn't measured, nor were 1,000 clients.

**Reno in place of BBR** again had only overloaded runs.

## Wrong guesses

- **The client's cost is a chain of cache misses.** Prefetching most of the chain saved a tenth of its 8 µs.
- **The goroutine for each answer is the waste.** Reads, poller and scheduler together are at the roofline.
- **Readers wait behind lanes for a core.** The generator's threads waited 22 and 41 ms a second in all. With cores set aside they waited 79 and 90. Twelve busy cores may differ.
- **Pinning threads changes nothing else.** Go lowers GOMAXPROCS when its threads' cores shrink, unless that was set by hand. The lanes then held every slot, and the p50 was 40 ms.
