# What a request costs its front thread

**Problem.** At 165,000 events/s from 1,000 HTTPS callers, a node spent 30 µs on an event, which is 5.1 of its 6 cores, before the recompute was paid for. The two front threads used 1.68 cores, or 30 µs for each of their requests.
A program that makes only the same system calls needs [10 to 13](front-threads.md#what-a-call-costs-and-what-is-left-to-take). The aim was 16 to 20.

**Result.** The changes below take 2 to 3.5 µs of the program's own time from an HTTPS request, and 2.5 to 4.5 from a unary gRPC call. A relayed call gains nothing. **The aim is missed.**

## How it was measured

The machine was crowded, and has no hardware counters. The same build's cost moved by a quarter from one run to the next, which hides any change of 1 µs.
So two lone nodes, old and new, ran at once on the same two cores. Each took 9,000 requests a second from 300 callers with TLS, while `perf record -g` sampled it for 10 s.
With the same build twice, the totals differed by 1% and 2%. In other pairs they differed by up to a quarter, even in the kernel. So each figure is for the functions that a change touches, with `sendto` as a check.

These threads sleep, share their cores and move between them, so a request costs 45 to 55 µs and every miss is dearer than on a core of its own. Gains from fetching are probably overstated.

**A trap.** A new node's heap lies in small pages, and a real one's [first room](rare-collections.md#before-the-node-is-ready) in huge ones. Fetching a connection's memory took 2.75 µs with the first, and 1.75 with the second.
Collapsing a new node's heap into huge pages gave 2.51 against 1.42. So the test nodes got a large file in their folders, which gives them a first room.

## Each change

In µs a request, before and after. A semicolon separates pairs of runs.

| change | measured in | before | after | `sendto`, before and after |
| --- | --- | --- | --- | --- |
| **A repeated HTTP/1.1 head is compared, not parsed.** It may differ in the digits of its length | the head and the token | 1.21 | 0.51 | 14.3, 14.5 |
| **A connection remembers its token** while the credentials keep their edition. [That was rejected before](cold-connections.md), but the edition now exists for links, so nothing new must follow a revocation | the token | 0.68 | 0.36 | 19.9, 19.6 |
| **No read of TLS after a reply.** It looked for a second request, found nothing, and met cold memory. That look now follows the first request at once | resuming | 0.86 | 0.04 | 16.9, 16.0 |
| **An exchange holds its first item,** and the reply's memory is fetched at once. It had been five pointers deep | taking, ending and answering | 11.6 | 10.6 | 11.9, 11.8 |
| **JSON strings are scanned eight bytes at a time,** and not again for escapes. A time in digits isn't read as a float | decoding | 1.69; 1.59 | 1.14; 1.16 | 13.6, 13.2; 15.4, 15.4 |
| **A stream is fetched before its footprint,** which it holds | from epoll to the read, HTTPS | 1.91 | 1.64 | 10.7, 10.3 |
| | the same, relayed | 1.24 | 1.39 | 13.4, 12.9 |
| **HTTP/2's newest stream stays out of the map** | all maps | 1.33 | 0.63 | 15.1, 16.7 |
| **A repeated block of HPACK isn't decoded** | taking the headers | 4.21 | 2.24 | 14.3, 14.6 |
| **That head's strings join the footprint** | fetching, and opening the call | 6.05; 5.09 | 5.56; 4.63 | 16.1, 15.4; 13.9, 13.2 |

The HTTP/1.1 head's text is one more thing to fetch, and fetching was 0.46 higher in its pair. So its net gain may be as low as 0.25.

**Which callers gain.** A head with a header that changes, such as `traceparent`, is parsed as before, and also copied.
A block of HPACK counts as repeated only if each field is an index. Such a block leaves the table as it was, so the same bytes mean the same again. Any other may add to the table.
The load generator's gRPC calls are of that kind, since their `grpc-timeout` is constant. A caller whose timeout differs in each call, or who doesn't index its token, gains nothing from the last two rows. No stock client was timed.
Fuzz tests hold both shortcuts to the full parsers.

## All together

The newer build also has other changes made meanwhile, among them [the time of arrival](deadlines.md), which costs about 0.5 µs. Each cell has two pairs, in either order of the nodes.

| µs a request | outside the kernel, before | after | in all, before | after |
| --- | --- | --- | --- | --- |
| HTTPS | 27.8; 27.5 | 25.7; 24.0 | 56.1; 55.6 | 54.4; 53.0 |
| unary gRPC | 27.3; 33.7 | 22.6; 31.0 | 55.1; 59.6 | 51.6; 58.7 |
| relayed | 18.6; 19.8 | 19.7; 19.7 | 44.6; 46.1 | 46.7; 46.9 |

Every answer was `ok`, and none of those checked was wrong.

## The reflection into crypto/tls stays

[Footprints](cold-connections.md) find TLS's keys and its input buffer by the names of private fields. The figures are TLS's reading and writing without the system calls, plus all fetching.

| | with it | without |
| --- | --- | --- |
| HTTPS | 7.2; 7.0 | 9.2; 8.3 |
| relayed | 6.8 | 7.5 |

It won all three pairs, in either order of the nodes, and [four more runs](the-way-in-at-its-floor.md#variants-that-take-turns) later. In the first, the node without it was also 6% slower in the kernel.

## What lost

| tried | result |
| --- | --- |
| Copying a reply's body once less, with an `ok` value worded in one piece (`12b6749d`) | 3.54 against 3.41 without. The guess was 1 µs. A copy of 1 KB in the cache is nearly free, and the time goes to reading the values, which another core wrote |
| `PREFETCHT1` in place of `PREFETCHT0` | fetching took 3.08 against 3.23, and 2.10 against 2.02 |
| Renewing [the release's profile](burst.md#the-profile), with profiles of a crowded machine | 24.4 and 21.8 outside the kernel, against 22.6 and 21.4 with the old one. That one still gains: 24.7 and 17.0, against 26.1 and 18.2 with none, though the second pair's kernel differed as much |
| A larger footprint in general | Fetching isn't free. A dozen more lines cost 0.35 µs, so a core seems to keep only about a dozen misses in flight |

## What is left

| HTTPS, in one pair on the last code | µs | why it stays |
| --- | --- | --- |
| `sendto` | 15.4 | In a profile, six tenths were the caller's TCP and its wake-up, which loopback runs on the sender's core. A real network moves that to the caller |
| `recvmsg` | 2.9 | It is the one read, and also gives the time of arrival |
| epoll, with sleeping | 5.4 | A busy thread doesn't sleep, and shares each call among its requests |
| fetching | 1.8 | Most lines are TLS's. Fetching fewer would take more of its private names |
| JSON; checking and hashing | 1.2; 2.1 | No function has over 0.4 |
| ending the call; the reply | 1.4; 2.8 | Misses, where the call changes cores |

A request makes two system calls, and the rest are its round's. A relayed call's own part is smaller already: its profile had nothing over 0.6 µs besides TLS and fetching, so it was left alone.
So no single piece of the program is left to take. A front thread gets much cheaper only if a message carries several events.
