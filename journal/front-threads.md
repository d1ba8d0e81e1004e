# Front threads

**Problem.** At the peak, each of three nodes must read and answer 55,000 [relayed](quiet-callers.md) calls a second. With goroutines a request cost it about 30 µs, and its coordinator reached its own replica through a socket.

**Decision.** One thread for every three cores works in rounds, as the loop does. It reads, decrypts and hashes, and later encodes and writes. The threads share one queue, and so their frames.
Each has its own coordinator and links, so only a call crosses threads, and never a socket. A queue for each thread would have doubled the frames.

## Figures

Three nodes of six cores and a generator on twelve, on a quiet machine: 1,000 callers, 165,000 events/s plus attacks, young state. Each figure is one run of 7 or 8 s, all `ok` and none wrong.
Rows are from three different hosts, so only those with the same letter compare. Runs with over a tenth of a core of steal are left out: they had 5 to 150 ms, and two whole sets with 7 to 13 cores of steal didn't keep up.

| host | each on top of the last | p99 in ms | the generator's lateness, which is part of it |
| --- | --- | --- | --- |
| A | The first front sends all frames, 100 µs apart | 8.3, 16.8 | 5.7, 9.8 |
| B | Any front sends, 200 µs apart; fewer collections; a better generator (a fifth of a core of steal) | 5.1; HTTP 4.3 | 2.1; 0.6 |
| B | Fronts poll for 150 µs | 3.9; HTTP 3.1 | 1.6; 0.5 |
| C | The same | 3.5; HTTP 3.9, 3.7 | 1.2; 0.8, 0.9 |

The three changes of the second row weren't timed apart on a quiet host. By the unit costs, sending took 45% of a core, all on a thread that had half of the connections too.
On C, one busy client had a p99 of 1.34 ms, and 0.81 for reads, in one run. With the lease below, 1,000 clients had 2.2 ms at 80,000/s, and 6.1 at 165,000/s with TLS, a `record` token and a fifth of reads.

Time stamps in the messages split the run of 3.5 ms, in µs:

| step | p50 | p99 |
| --- | --- | --- |
| the generator sends late | | 1,190 |
| from the client to the front | 30 | 380 |
| in the cluster, with the sync | 730 | 1,600 |
| from the front to the client's goroutine | 160 | 2,060 |

So the cluster's part is under 2 ms, and most of the rest is in the generator, whose 1,000 clients take nine of its twelve cores. The last step also has the front's own writes, about ten in a row after each sync.

A profile of the fronts of a lone node, in µs a call, against the roofline:

| | measured | roofline |
| --- | --- | --- |
| the write, with loopback's delivery and the wake-up | 7.2 | 4.5 |
| the read, and polling | 5.3 | 4.1 |
| decoding and queueing | 2.3 | 0.5 |
| frames, replies and encoding | 3.1 | 1 |
| all, with the rounds themselves | 19.5 | 10 |

## The stages of a call, later

With [a generator that keeps up](callers-process.md), [threads on their own cores](own-cores.md) and [no storms of hedges](hedging.md#a-crowds-hedges-made-stalls-longer), on a calm host. 1,000 Go clients at 169,000/s, in the median second of one run of 5 s, in µs:

| step | p50 | p99 | the least it could be |
| --- | --- | --- | --- |
| the generator sends late (the whole run) | | 60 | 0 |
| waiting for a frame | 100 | 240 | half the gap, and all of it |
| the cluster, with the sync | 600 | 1,060 | the floor, which is about 1,200 at p99 |
| back to the caller's front thread | under 10 | 125 | 0 |
| all of it in the node | 730 | 1,220 | |
| with both sockets, the front's writes and the client | 870 | 1,670 | about 30 more than the node |

The whole run's p99 was 2.85 ms, and HTTP's 2.38 with a median second of 1.8. The node that was traced had one collection in the first of those runs, with stalls of 4 to 9 ms. Collections have since been made rarer.
So 2 ms was met between collections, and not over a whole run. Of four sets of runs, one had 5 to 14 cores of steal, and most others over a tenth of one.

## What a call costs, and what is left to take

A small C program answered 250 connections, ten at a time, as a front does. It shows that the roofline of 8.6 µs was for warm sockets. With a socket's memory last used by another core, in µs a request, on a busy machine:

| each on top of the last | epoll | read | write | all, in two runs |
| --- | --- | --- | --- | --- |
| BBR, `read` and `write` | 1.1 | 2.1 | 8.6 | 11.8, 14.0 |
| **Reno** | 1.0 | 2.0 | 8.3 | 11.3, 13.6 |
| **`recvfrom` and `sendto`** | 1.0 | 1.6 | 8.4 | 11.0, 12.7 |
| edge-triggered epoll | 0.9 | 1.6 | 8.2 | 10.6, 12.7 |
| in place of that, one `io_uring_enter` for all reads, and one for all writes | 1.0 | 1.5 | 7.8 | 10.3, 12.4 |

Over half of the write is the receiver's TCP, which loopback runs on the sender's core. The last two gain too little for their rules, and many containers forbid io_uring.

Profiles of a lone node's fronts on a busy machine, in µs a request. The columns are from different runs, so differences under a tenth mean nothing.

| | HTTP before | HTTP after | with TLS | roofline | tried |
| --- | --- | --- | --- | --- | --- |
| the write | 10.2 | 9.8, with the helper's | 8.1 | 7.8 | the table above; the helper |
| the read, and epoll | 2.3, and polling | 2.9 | 2.7 | 2.5 | the same |
| wrappers, buffers and tables of a connection | 1.9 | 0.6 | 1.3 | 0.2 | A served stream goes round its wrappers, and borrows warm buffers. Descriptors index a slice. TLS still lies on two wrappers |
| TLS | | | 3.9 | 1 | nothing: it is the standard library's, and mostly cache misses on its keys |
| the head and JSON, in and out | 2.8 | 2.6 | 2.8 | 2.4 | [earlier](http-and-grpc.md) |
| checking and hashing | 1.2 | 1.2 | 1.1 | 1 | |
| frames, values and the reply | 3.3 | 2.9 | 2.8 | 1 | Half of the calls change threads twice. By arithmetic, frames for each front would cost more |

The wrappers' and buffers' gain wasn't timed by itself. No function is left with over 0.6 µs of its own.

So two fronts are about 60% busy with relayed calls at the peak, 70% with HTTP, and 90% with a node down. A stall of 3 ms then takes 5 to 30 ms to work off.

| tried, on a quiet machine with the collector off or between collections | the median second's p99, ms: Go; HTTP |
| --- | --- |
| Two fronts, and three workers that sleep | 1.9 to 5; 3.2 to 3.9 |
| **Two fronts, and one worker that polls, [each on its own core](own-cores.md)** | 1.67; 1.8 |
| A third front, which leaves one core for all other work | 4.2; 4.5 on a starved host, and 2.9 for HTTP with TLS on a calm one. The loop stalled for over 1 ms 25 times a second, against once |
| Frames 120 µs apart, in place of 200 | worse in each of three starved runs. The loop is 65% busy with the frames of 200 alone |

### A helper for the writes lost

Two of a node's cores are mostly idle, and writes are half of a front's work. So a front with 16 or more replies in a round offered the later ones to a thread there, went on reading, and took back what that hadn't begun by the next round's end.
It is the commit "Have a helper write the later replies of a front thread that is behind", which the next one removes.

One node of six cores, with its files in RAM and 333 callers. The helper was switched on and off every 3 s of a run of 24 s. The median of eight seconds' p99, in ms:

| | with it | without |
| --- | --- | --- |
| HTTP at 57,000/s, a node's part of the peak | 1.95 | 1.17 |
| HTTP at 85,000/s, as with a node down | 4.2 | 2.2 |
| Go clients at 110,000/s | 4.0 | 3.2 |

In separate runs at 125,000/s it lowered the Go clients' p50, from 0.79 and 0.95 to 0.58 and 0.53. Saturated HTTP served 107,000 to 137,000 a second with it, and 76,000 to 121,000 without.
So it probably adds capacity, but not at a better tail. The evidence is weak: the cores weren't safe from other work, which may have hurt a helper more. The one set of runs on three nodes had 5 to 14 cores of steal, and neither build kept up.

## The collector

Small frames make many objects: 590,000 after 11 s at 30,000 events/s. A young node collected every second or two. Go takes a quarter of its 22 scheduler slots for marking, which is nearly all six cores,
and no other replica hides the pause of a node that coordinates.

| change | by itself, on a busy machine |
| --- | --- |
| Rows, batches, the stream's pieces and remembered frames lie in slabs of 32 KiB | Marking workers' time fell from 175 to 280 ms a collection to 80 to 155. Slabs of rows last 500 ms, so later writes don't keep an erased one |
| The heap has room for 12 s of garbage, up to a sixth of the bound | At 165,000/s, collections came 2.6 to 5.5 s apart while the room was still growing. They had been under 1 s apart at a third of that rate |
| A reply and a request no longer escape to the heap | They were 18% of all garbage |

Marking still lasts 10 to 30 ms, and sets the worst second. What is left is six pointers for each frame that the stream has yet to take. Joining an entry's frames into one batch when it is logged would remove most of them.
On a machine whose memory had never been touched, the first 4 s of load had a p99 of 30 ms, with twice the collections. Touching the larger room is the suspect.

## What lost

| tried | result |
| --- | --- |
| One front that polls | saturated: a p50 of 2.7 to 3.8 ms |
| Three fronts that sleep | 10 ms, with some steal. The fronts together waited 0.45 s a second for a core, and the workers 0.39 |
| A lease: tied threads untie and yield every 5 ms, before Go interrupts them (`6fb2cba7`) | 3.8 against 3.5; HTTP 6.9 and 4.6 against 3.9 and 3.7; one client 1.87 against 1.34. The guess was that they would stay on their threads, and by the threads' names they didn't |
| With the lease: a worker that polls; two workers; 8 sockets a round | HTTP 5.7, 5.9 and 5.9, within the lease's own range |
| Generator lanes that spin (`8b1eb395`) | On a busy machine, replies then waited 5 ms at p99 in place of 1.2. With a yield in the spin, 6.0 ms in all, with some steal |
| Generator lanes that displace other threads when they wake | 3.25 against 3.79 in one pair. It was built on the lease and went with it, but is worth another try |
| Reno in place of BBR; short slices for all threads | only starved runs, so nothing is known |

**A bug on the way.** The hook that sends the queue was installed in the middle of a round. Calls that came in that round woke no other, and waited for good, in 4 starts of 100.
