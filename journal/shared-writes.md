# Idle threads write the replies

**Problem.** HTTP on 1,000 connections had a p99 of 1.76 ms in one run and 3.95 in the next. With TLS, with reads or with a node down it was worse.

**Cause.** Two front threads are 70% to 90% busy in those cases, so they have no margin. What a request costs moves with the host: the same load on the same code had a p50 of 1.2 ms in one run and 2.2 in another.
In one profile a request took 30 µs of the 35 that there are. Any stall then takes several times its length to work off.

**Decision.** The loop, the workers and the other front thread poll when they have nothing to do, on cores of their own. Between two polls they now encrypt and write one reply.
A front thread packs each reply as a parcel, and puts it on a shelf that has no lock. It writes three in each round, and whatever is left from the round before. So it never depends on help.

| who else could write | verdict |
| --- | --- |
| A third front thread, or a helper on the shared cores | [Lost](front-threads.md#a-helper-for-the-writes-lost) [twice](cold-connections.md#more-threads-lost-again). It must be woken, and then waits for a core |
| **Threads that poll anyway** | Nobody is woken, and no core is added. A frame may wait for one write, about 10 µs |

A thread that is stopped in the middle of a parcel holds up only that connection. Its owner neither writes to it nor closes it until the parcel has gone, and reads it under another lock.

## Figures

The one set of runs on the quiet machine had 8 to 15 cores of steal, and nothing kept up. So these are from a busy machine, with one to two cores of steal: one node of six cores with its files in RAM, and 333 callers.
The design was switched every 250 ms within each run of 6 s, so both sides had the same host. Each row is one run, with p50, p90 and p99 in ms. One or two stalls set each p99, so trust the other two.
**A lone node counts a third of the peak, so its loop and worker have more time to help than three nodes' do.**

The first step, in which a front thread still emptied the shelf in each round:

| requests a second | without help | with it |
| --- | --- | --- |
| HTTP, 57,000: a node's part of the peak | 1.16; 3.84; 10.1 | 0.96; 4.78; 9.1 |
| the same with TLS | 1.30; 4.12; 6.9 | 0.58; 3.00; 14.5 |
| HTTP, 75,000 | 1.82; 9.04; 18.0 | 0.76; 4.52; 13.6 |
| HTTP, 70,000, a fifth of them reads: the writes | 1.40; 6.40; 12.9 | 0.68; 3.12; 6.0 |
| its reads | 0.44; 2.96; 9.8 | 0.34; 1.20; 4.4 |
| Go clients, 85,000, as with a node down | 1.00; 3.72; 9.2 | 0.90; 4.30; 29.8 |

That step had a flaw. A front thread that is behind has long rounds, and so sends frames seldom. The loop and the worker then stop polling, just when they are needed.
Now a thread looks for parcels before it sleeps, and stays awake while there are any. And they stay on the shelf while their owner reads the next round's requests.

| requests a second | without help | both steps |
| --- | --- | --- |
| HTTP, 57,000 | 2.22; 8.38; 17.6 | 0.84; 3.18; 7.3 |
| Go clients, 85,000 | 2.18; 7.50; 18.9 | 1.06; 4.34; 11.5 |
| Go clients, 70,000, a fifth of them reads: the writes | 1.00; 4.26; 10.7 | 0.66; 3.70; 10.1 |
| its reads | 0.36; 2.32; 7.6 | 0.32; 2.02; 8.6 |

| leaving them for a round, by itself | emptied at once | left |
| --- | --- | --- |
| HTTP, 57,000 | 0.44; 1.64; 4.7 | 0.42; 1.46; 3.9 |
| HTTP, 90,000 | 2.82; 12.5; 31.0 | 0.94; 9.64; 22.2 |

Unary gRPC at 57,000 went from 0.90; 2.70; 6.5 to 0.48; 1.68; 4.9.

Two runs of 8 s with a timeline show the unsteadiness itself, for HTTP at 57,000. Without help, stalls of 1.5 to 2.7 ms made requests slow for 42 to 186 ms, and 615 rounds had over 1 ms of work.
With it, stalls of 6 and 7 ms did so for 30 and 26 ms, and 43 rounds had.

## With the whole peak on the node

A busy Go client sent the rest of 165,000 events/s. The loop still had no peers. Switched within each run as above, with two cores of steal; 40 stands for 40 or more.

| HTTP requests a second | without help | with it |
| --- | --- | --- |
| 57,000 | 0.50; 1.30; 4.4 | 0.40; 1.00; 14.9 |
| 80,000 | 1.94; 6.54; 40 | 0.64; 2.30; 6.7 |
| 70,000, a fifth of them reads: the writes | 3.32; 19.3; 40 | 1.18; 4.78; 19.1 |
| its reads | 1.16; 18.9; 39 | 0.50; 3.38; 17.6 |

**Whole runs at 57,000 were less clear.** The longest call in seven runs with help took 11 to 54 ms, and 11 to 23 in six without. The two of over 50 ms came on a host with steal, and weren't explained.
One suspect was that a front thread kept its core while it waited for another thread's write. It now yields, which wasn't timed by itself.
In four pairs after that, other programs crowded the node's cores. The p50 was then 1.0 to 9.2 ms with help, and from 4.7 to over 1,000 without.

## What a front thread still pays

Single profiles of the lone node, in µs a request. The first column's host withheld three cores, and the others' one. The roofline is [the earlier one](cold-connections.md#socket-to-socket).

| | HTTP before | with reads, after | with TLS, after | relayed: before; after | roofline | tried |
| --- | --- | --- | --- | --- | --- | --- |
| the write | 12.0 | 6.0 | 5.8 | 9.1; 5.0 | 7.8 | This entry. The helpers spent 8.0, 9.8 and 6.6, so a write costs up to a quarter more on another core |
| the read and epoll | 3.3 | 3.2 | 3.4 | 4.4; 4.3 | 2.5 | [Edge triggers and io_uring](front-threads.md#what-a-call-costs-and-what-is-left-to-take), earlier. 1.3 of a relayed read is TCP's early acknowledgement |
| TLS: reading; writing | | | 2.0; 0.6 | | 0.5; 0.5 | Helpers encrypt too. [Footprints](cold-connections.md), earlier |
| the head and JSON, or the relay's reply | 5.6 | 5.0 | 5.7 | 1.1; 1.0 | 2.4 | [Earlier](http-and-grpc.md#what-a-front-thread-pays). No function has over 0.6 |
| checking, hashing and queueing | 2.4 | 2.3 | 2.4 | 1.4; 1.3 | 1 | Nothing. Its largest part is an address, at 0.3 |
| frames and values | 3.6 | 3.7 | 3.7 | 2.2; 1.8 | 1 | [Building the reply on its own thread](cold-connections.md#socket-to-socket), earlier |
| the line, and the rounds | 2.9 | 2.7 | 3.7 | 2.3; 2.2 | 0.2 | Packing and unpacking add about 0.4 |
| all but polling | 29.8 | 22.9 | 27.3 | 20.5; 15.6 | | |

Two more changes were tried for reads, each switched within one run with the whole peak. Neither was kept.

| reads' p50 and p90, ms | without | with |
| --- | --- | --- |
| rounds of 8 sockets in place of 64 | 0.40; 3.30 | 0.40; 3.38 |
| a read waits 100 µs for its frame, in place of 200 | 0.30; 0.52 | 0.22; 0.54 |

The second would double the frames of loops that are already 65% busy with three nodes.

The variants that lost are in `7b421bee`.
