# HTTP calls that queue in the sockets

**Problem.** An HTTP caller can't be told a [ration](rations.md), so the node must read and refuse every call of an excess. Once it can't, calls queue in its sockets, oldest first, and almost none is answered in time.
The aims were `ok` answers at 80% of capacity under twice that load, 99% of the rest refused in time, and 99.9% of payments beside a flood of logins.

**Result. The aims are missed, and the code is as it was.** Only one design helped: keeping refusals back, which slows their callers down. It breaks the promise of a reply within the timeout, and harms callers who hang up.

[A later design](trickled-refusals.md) does keep refusals back, now that handshakes are bounded.

## Why both aims can't be met

A node of one core that did nothing but refuse took 30,000 HTTPS calls a second, and could answer 7,000 to 10,000. So a refusal costs a third of an answer there. The nodes share an answer's work, but not a refusal's.
With a third, twice the capacity leaves time to answer half of the capacity, and three times leaves none. For 80% at twice, a refusal would have to cost a sixth.

| a refusal's time | share |
| --- | --- |
| writing: TLS, and the system call | 36% |
| reading: epoll, the system call, TLS and fetching the connection's memory | 19% |
| the head, JSON, checking and hashing | 14% |
| the gate, and flagging the values | 10% |
| wording the reply | 8% |

Refusing before the event is hashed, with a stored reply, might save a fifth. That only moves the cliff, so it wasn't built.

### The run in which nothing was refused

At 330,000 calls a second from 1,000 HTTPS callers, [66% were `ok` and none was refused](timing-0.6.md#short-timeouts). We took that for a queue in the sockets. By arithmetic, it was in the callers.
The nodes stored 308,000 a second, on 5.7 of their 6 cores. Each connection has one call at a time, so a call spent 1,000 ÷ 308,000 s with a node, which is 3.2 ms of its 10.
The rest waited for a free connection, for up to a timeout, where no node can see it. Nothing that a node saw was too late to answer.

## Measuring

Three nodes had one core each and their files in RAM, with TLS and a timeout of 10 ms. Their capacity moved between about 20,000 and 30,000 a second with the host, and whole runs of one build differed several times over.
So the nodes changed variants every second, in random order, and each figure is the mean of four to six turns. Compare only within a column. The generator found no wrong answer in any run.

A flood had its own connections, beside 5,000 payments a second on 300 others. The generator never hangs up at the timeout, and queues calls while all its connections are busy.

## Changing the order of work

The build is `e54f2c0b`. There were 600 callers.

| variant | 28,000 a second: `ok`, thousands | 55,000: the same | payments beside 55,000 logins |
| --- | --- | --- | --- |
| as it was | 24.5 | 9.3 | 28% |
| The thread yields its core after each round | 24.7 | | |
| A round reads 16 sockets, not 64 | 23.5 | | |
| Both, and replicas' replies are read in every round | 22.2 | 10.8 | 17% |
| Those three, and the node holds HTTP callers to the ration | | 7.1 | 24% |
| The same, only for calls that have queued | | 11.3 | 27% |
| Those three, and while a queue stands, calls that have queued are refused | | 12.7 | 32% |
| The last without the three | | 9.5 | 21% |

Single turns ranged from 0 to 23,000, so no gain shows. A call has **queued** if it has spent an eighth of its timeout in a socket.

**Wrong guess:** that an admitted call's second wait, for its replicas' replies, made the cliff. The thread has more work than time, in any order.

## Keeping refusals back

A caller that waits for a reply sends nothing more on that connection. So a node can serve the newest calls, and keep the others' refusals until it has room, for 200 ms at most. It knows each call's type by then, so payments pass.

| design | when it keeps refusals back | build |
| --- | --- | --- |
| only late ones | The call was past its deadline when it was read. This breaks no promise that wasn't broken | `c3af5ee2` |
| after draining | A queue has outlasted 50 ms in which the node promptly refused every call that had queued | `cab2423a` |
| once overrun | For 100 ms, a tenth of a kind's calls were past their deadlines when they were read, and the queue wasn't shrinking | `c3af5ee2` |

The figures are thousands of `ok` answers a second, or the share of payments.

| callers; offered a second | as it was | only late ones | once overrun |
| --- | --- | --- | --- |
| 600; 50,000 | 24.6 | 16.7 | 20.8 |
| 600; 110,000 | 4.5 | 3.4 | 5.5 |
| 1,500; 110,000 | 0.8 | 1.1 | **20.0** |
| 600; 100,000, with 4 ms | 0.3 | 0.7 | **8.9** |
| 600; payments beside 100,000 logins | 26% | 19% | **54%** |
| 1,500; the same | 1% | 17% | **87%** |

| callers; offered a second | as it was | draining alone | after draining |
| --- | --- | --- | --- |
| 600; 50,000 | 23.4 | 19.9 | 21.5 |
| 600; 100,000 | 15.6 | 11.0 | 18.6 |
| 600; payments beside 90,000 logins | 47% | 65% | **88%** |
| 1,500; 130,000, on nodes of two cores | 0.9 | 6.5 | **61.0** |
| 600 over gRPC; 80,000 | 13.1 | 8.8 | 14.6 |

Where refusals were kept back, the p99 of all replies over HTTP rose from between 15 and 60 ms to between 40 and 200.

A model of one thread agrees: it is `admission/sockets_test.go` in those builds. At three times capacity with 600 connections, it serves nothing as it was, nothing with only late ones kept back, and 91% of capacity with either other design.
**Keeping only late replies can't work.** The queue then settles just under the deadline, where every call is refused in time and none is answered. A gain needs some replies to be made late that weren't yet.

Draining alone also has a price. In the model, 300 connections at three times capacity are served at 38% as it was, and not at all with it.

### Callers who hang up

Go's own HTTP client then offered 110,000 calls a second, with up to 1,200 in progress, `timeout_ms=10`, and a deadline of its own. It closes a connection whose reply misses that.
Each cell has the thousands of `ok` answers a second, in three runs of 2 s that took turns.

| the client's deadline | as it was | once overrun | new connections a second |
| --- | --- | --- | --- |
| 1 s | 7.0; 12.2; 17.2 | 17.4; 17.4; 25.7 | none |
| 50 ms | 12.9; 12.6; 12.6 | **0.6**; 17.9; 13.4 | 1,300 to 2,000, but 5,300 in the bad run |
| 15 ms | 0.0; 0.2; 0.4 | 0.1; 0.1; 0.2 | 4,800 to 6,900 |

In the bad run, refusals in time fell from about 15,000 a second to 200. An earlier pair of runs with 50 ms had one like it. The likely cause is that the refusals which were kept back made their callers hang up, and TLS handshakes then took the cores.

## Decision

None of it stays. A scorer usually has a deadline of its own, which the node can't know, and for such a caller the one design that gains can turn a partial service into none.
It also answers after `timeout_ms` on purpose, and is a second rule beside admission by deadline.

The last table has a lesson for users, which [the manual](../docs/faults.md#overload) now gives: a client that hangs up at its scorer's budget got almost nothing from either build.
The handshakes that it causes were [bounded later](handshake-storms.md).

## Not tried

- Letting a caller say that it will wait for a late refusal. The gain would then be safe, but only for those who ask.
- Reading the newest sockets first, and leaving the others unread. It makes replies late in the same way, and can't tell payments from a flood.
