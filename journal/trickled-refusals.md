# Letting refusals trickle

**Problem.** At three times their capacity, nodes answered almost no HTTPS call within 10 ms. [The first attempt](backed-up-sockets.md) found why, and kept no cure.
The aim was `ok` answers at half of capacity, and all `ok` two seconds after the load falls.

**Result.** HTTP/1.1 callers with 1,000 or 3,000 connections got 8,500 to 30,000 `ok` answers a second, where they had got 0 to 14,000. Capacity was usually about 24,000, so most runs met the aim and the worst didn't.
The price is that a call with a timeout of under a second can be refused half a second late. [We found no way to avoid that](#can-the-timeout-be-kept). gRPC and small pools gain nothing.

## The rules

| rule | why |
| --- | --- |
| A thread refuses one call in 500 µs of those that had queued in its sockets | A waiting connection sends nothing, so the load falls to what the thread can serve. A call has queued if it has waited an eighth of its timeout, and at least 1 ms |
| Unused turns are saved for a second | A stall within capacity, or a mild overload, is refused at once as before |
| No refusal waits over half a second | The manual asks callers to give a request a second |
| A call with a timeout of a second or more waits only if it has that long left | So the default timeout is kept. Such a call is seldom that late, unless a thread has many thousands of connections |
| While a refusal has waited longer than a call's timeout, the gate refuses that call if it has queued | Otherwise the queue settles where calls are only just too late |
| That spares kinds that haven't grown, and a kind that has grown stays so meanwhile | A flood that has been slowed down no longer looks like one |

A proxy refuses at once, as before. The gate no longer applies rations on behalf of HTTP callers: these rules take that one's place.

The first attempt gave up because late refusals made callers hang up, and their handshakes took the cores. [Those are bounded now](handshake-storms.md). Without the trickle, the replies at such a load are late too.

## Measuring

Three nodes had one core each, TLS, and their files in RAM. The generator had eight cores, and the timeout was 10 ms. No answer was wrong.
Other work shared the host, and capacity moved between about 15,000 and 40,000 a second. All figures are thousands of `ok` answers a second.

A refusal cost a node 41 µs, and an answer about 120. Half of the refusal is the kernel's and TLS's, so no stored reply could reach the 24 µs that the aim would need.

## What was tried

These are single runs of 2 or 3 s, with 1,000 connections and 70,000 calls a second. The first six are in the commit "Try writing refusals only when a front thread has room", which the next one reverts.

| variant | `ok` | stored |
| --- | --- | --- |
| as it was | 0.05 | 0.5 |
| Refusals only fill up a round that has read under 16 sockets; under 4; none | 2.5 (of 60,000); 0.8; 3.7 | 24; 21; 28 |
| Under 16 and under 4, with a yield of the core first | 1.1; 1.7 | 24; 26 |
| Under 16 and under 4, and calls that have queued are refused meanwhile | 5.4; 8.7 | 22; 23 |
| The same with a yield, under 4 and none | 11.0; 14.1 | 27; 25 |
| The last, but refusing after 600 µs in a socket; after 300 | 14.4; 11.4 | 20; 14 |
| A fixed pace in place of rounds and yields: 100 µs; 250; 500; 1,000 | 14.7; 10.7; 16.0; 15.5 | 30; 22; 27; 24 |
| **500 µs, with saved turns** | 15.9 | 32 |

- **Wrong guess:** that slowing the callers down was enough. It restores the rate that is stored, but nearly all of that is late.
- **The yield lost on paper.** On cores that other programs use, each yield would queue the next calls, which would then be refused and cause more yields.
- **Half of what is stored is still late, in the generator.** With every connection busy, its calls wait for up to a timeout before they are sent.
- **Refusing queued calls whenever a queue stands**, or whenever there is a ration, gained nothing with 300 or 450 connections.
- **Taking lasting timeouts for an overload** cures small pools in the model, but showed no gain on real nodes. It is the last column below, and the commit "Try taking lasting timeouts for an overload".

## Results

A trial build changed its rules every 3 s, so each cell has three turns of one run. The first column has the old rules, but for the window's below.

| callers; offered a second | old | new | new, with lasting timeouts |
| --- | --- | --- | --- |
| HTTPS, 1,000; 75,000 | 6.3; 0.0; 0.5 | **17.0; 16.2; 16.9** | 18.1; 18.9; 21.4 |
| HTTPS, 3,000; 75,000 | 1.1; 14.2; 5.4 | **20.0; 22.7; 14.4** | 18.2; 15.8; 21.6 |
| HTTPS, 450; 55,000 | 19.9; 18.4; 15.7 | 22.2; 18.2; 13.6 | 14.8; 13.0; 19.7 |
| HTTPS, 300; 55,000 | 15.5; 12.5; 23.6 | 25.7; 14.5; 13.2 | 18.0; 24.3; 12.2 |
| HTTPS, 1,000; 25,000 | 24.4; 23.1; 24.8 | 24.7; 22.1; 19.8 | 24.9; 24.8; 19.5 |
| gRPC, 1,000; 50,000 | 26.6; 19.9; 24.2 | 39.6; 17.1; 23.5 | 32.3; 17.7; 19.7 |
| Go, 300; 55,000 | 38.1; 26.3; 16.2 | 23.0; 29.1; 19.1 | 47.4; 12.6; 22.5 |

Whole builds also took turns, three times, with runs of 3 s. The new one didn't yet tell the windows that calls were being held back.

| callers; offered a second | old | new |
| --- | --- | --- |
| 1,000; 24,000 | 23.0; 23.9; 22.2 | 23.7; 23.0; 23.1 |
| 1,000; 32,000 | 22.6; 27.6; 20.5 | 24.2; 20.0; 22.0 |
| 1,000; 66,000 | 2.6; 10.1; 0.0 | 17.0; 8.5; 13.6 |
| 3,000; 66,000 | 0.0; 7.7; 0.0 | 10.8; 8.9; 9.1 |

The final build, alone, gave 18.0, 30.4 and 21.6 of 72,000 with 1,000 callers. Just before each, 91% to 98% of 24,000 were `ok`.

A load of 18,000 a second ran on through a flood of 50,000 more, twice. It was back at its earlier rate in the second full second after the flood.

## A window took other windows' queue for distance

With the rations for HTTP callers gone, the model of six gates fell to 94.6% of capacity at five times that load, and refused only 98.7% of the rest in time.
One gate had been at its narrowest for a period, doubled its round trip twice, and took 300 places. That drove the others to their narrowest in turn.
A window must now stay there for five periods first, which gives 97.6% and 99.4%. A shard that really has slowed down during an overload is learned 0.4 s later.

## Can the timeout be kept?

The API promises a reply by the timeout. A refusal costs a third of an answer, so a thread that refuses everything in time at L times its capacity can answer at most (3 − L) ÷ 2 of that capacity. Past three times, it can't even refuse in time.
We tried three ways round that. The set-up was as above, but the generator had five cores, and the load average was 100 to 150. Each figure is one run of 3 s, in thousands a second, and the variants took turns.

| variant | `ok`: 1,000 callers; 40,000 offered | 1,000; 75,000 | 3,000; 75,000 |
| --- | --- | --- | --- |
| No trickle | 20; 25; 25; 16 | 12; 18; 9; 2 | 10; 9; 22; 5 |
| **The trickle** | 33; 29; 31; 34 | 17; 27; 16; 28 | 17; 17; 19; 11 |
| A refusal waits only until 2 ms before its deadline | 19 | 0.2 | 3 |
| The same, but one that is already late waits 100 ms | 17 | 3 | 10 |
| Refusals wait only on a connection that has just had a late reply | 21; 26; 36 | 16; 20; 27 | 16; 13; 24 |

- **Waiting until the deadline slows nobody down enough.** With 333 connections and 10 ms, a node is still offered 33,000 calls a second.
- **The last variant makes no reply late on purpose until the node has failed to be in time anyway.** But then the gate keeps the queue short, so most connections never get a late reply, and refusing those takes the thread's time.
  In the model, 1,000 connections at twice capacity got 0.5 of it in place of over 0.8, and still 2,000 late refusals a second. It is the commit "Try holding refusals only on connections that have had a late reply".
- **Wrong guess:** that a node without the trickle keeps the promise. At 40,000 it refused 12,000 to 18,000 calls a second, and only 1,000 to 4,000 of those within 10 ms of when they were due. That includes their wait for a free connection.

So the next table counts every reply that came in time, whether it was `ok` or a refusal.

| in time | 1,000; 40,000 | 1,000; 75,000 | 3,000; 75,000 |
| --- | --- | --- | --- |
| No trickle | 23; 25; 29; 18 | 22; 31; 37; 10 | 17; 17; 43; 12 |
| The trickle | 33; 29; 31; 34 | 20; 30; 16; 29 | 21; 24; 26; 17 |

The trickle makes about as many replies late, but by more: their p99 was 140 to 490 ms, against 20 to 80. It stays, and now spares calls of a second or more.

## Callers that hang up

Go's HTTP client closed its connection at one and a half times its timeout. It ran for 9 s, and from the third to about the seventh, 1,000 callers that keep their connections flooded the nodes. Each figure is the thousands of its calls that got no reply, in one run.

| its rate and timeout; the flood | no trickle | the trickle | only after a late reply |
| --- | --- | --- | --- |
| 3,000 and 20 ms; 65,000 | 7.3; 9.2; 6.9; 7.2; 9.7 | 3.8; 0.8; 3.1; 4.5; 1.3 | 1.1; 2.1; 3.6 |
| 3,000 and 20 ms; 40,000 | 6.4; 5.3 | 1.4; 4.7 | |
| 8,000 and 50 ms; 50,000 | 9.8; 17.2; 9.7 | 9.7; 0.7; 5.6 | 5.3; 8.7; 9.8 |
| 12,000 and 50 ms; 50,000 | 17.6 | 21.8; 24.3 | |

So the trickle helps such a caller, since the flood is slowed down. The last row is the exception. There the caller's own handshakes became the overload, and the generator failed to send more calls than these. It hadn't recovered when the runs ended, with or without the trickle.

Where all callers hung up, at 30,000 or 40,000 a second, 0 to 200 were `ok` either way, in one run each. That is [the storm of handshakes](bugs/0.6-K27-storms-of-handshakes.md), and almost nothing is refused in it.

## What is left

- **gRPC and HTTP/2.** A waiting reply doesn't stop such a caller. Keeping its refusals back gave 5.2, and also leaving its socket unread gave 0.6 to 5.6, against 3.5 as it was.
  Every connection soon has a refusal waiting, and then all its calls are late. Lowering the number of streams that a connection may have wasn't tried.
- **Small pools.** With 100 to 150 connections to a node, the queue can't grow much past a timeout. Few calls are refused, so the trickle doesn't begin. The worst runs gave 6 to 9 where about 30 were stored.
- **Payments beside a flood of HTTPS logins** were 81% to 93% `ok` in each second, in one run. The model keeps 99.9%, but has no replicas on its core.
- **Callers without a limit on connections** open a new one for each that waits. That was measured only for callers that also hang up.
