# Short timeouts within capacity, and rations beyond it

**Problem.** [Admission by deadline](deadlines.md) and [the new hedges](hedging.md#a-budget-in-place-of-the-doubling) met their aims only in a model.
At the peak, with a timeout of 4 ms, 94% to 98% of answers were `ok`, against 96.5% to 99.1% in release 0.5. Under an overload at most 15% were, but the generator was late itself.

**Result.** At the peak with 4 ms, 99.3% are `ok`. A stuttering node costs 0.04%. An overload is served far better than before, but **its aims are met only in part**: see [the results](#results).

## Measuring on a noisy host

The generator now skips requests that have waited a timeout in its own pipes, and reports its failures apart from the cluster's.

The host's speed varied fourfold between runs. So trial builds switched between variants every half second, by the wall clock, in the nodes and the clients alike, and counted each failure by its cause.
That works for rules with a short memory. Rations remember for longer, so their variants each had a cluster.

## The cause

The standard set-up, with 1,000 Go clients and TLS. Each group of rows is one run of 30 or 40 s. The figures are percentages of all calls.

| build; steal in cores | variant | timed out | refused | late | extra sends |
| --- | --- | --- | --- | --- | --- |
| before; 0.29 | as it was | 11.8 | 3.6 | 2.8 | 17.9 |
| | no admission | 19.0 | 0.1 | 2.0 | 18.0 |
| | no hedges | 3.3 | 1.2 | 0.3 | 0 |
| | neither | 3.7 | 0 | 0.2 | 0 |
| new hedges, and a first new window; 0.33 | all of it | 6.2 | 2.0 | 0.5 | 1.3 |
| | no hedges | 6.0 | 1.3 | 0.3 | 0 |
| | neither | 6.0 | 0 | 0.4 | 0 |
| only a lasting wait is an overload; 0.09 | room for one timeout | 1.33 | 0.17 | 0.15 | 1.2 |
| | **room for two** | 0.99 | 0 | 0.13 | 1.3 |
| | no admission | 0.78 | 0 | 0.15 | 1.2 |

"Late" includes what the generator sent late or skipped.

**Hedges were the cause.** A call was hedged at 1.8 ms, which on a slow host is a usual time. Every timeout also sent its caller to another node, and began trials of the one that it had left.
Together they added 18% to nodes and clients that had little to spare, which made more calls slow. Admission only limited the damage, at the price of about one refusal in a hundred.

**Our wrong guess** was the window. The model blamed it, since its nodes had time for the hedges.

## The rules

| rule | why |
| --- | --- |
| No hedge before the mean plus four deviations, or with less than the mean left | Such a hedge only adds load |
| One short timeout doesn't count against a node | Every caller meets a stall of the disks. Trials fell from 5.8% of calls to 0.1%, partly with the failures |
| A window keeps the places for its last rate, over two timeouts | By Little's law, nothing is then held back until answers are late on average. Kinds that have grown get one timeout |
| Only a period in which calls waited throughout is an overload, and takes those places away | A stall is over sooner |
| A late answer narrows a window only if its call was sent after another had proved late | A stall makes late only the calls that it finds in flight |
| The target counts from the usual time of an answer, which can't rise during an overload | The quickest answer is far quicker than the usual one |
| The node sets a ration, and its answers carry it | See below |
| A caller sends nothing to a node whose answers come after their calls have ended, and which is late again | Rations are stuck in the same queue. In the model, a flood's first answers in time came after 0.2 s, and not 0.9 |

### Why the node sets the ration

Each client used to work out its own throttle, from the calls that nodes had shed. One of a thousand clients sees a few of those a second, and forgot them after 200 ms. So the crowd kept returning at full rate.
A node sees tens of thousands of calls a second. It sets a share for each token, shard and kind every 50 ms, as SIP's and Diameter's overload control do.
Three nodes of one core, offered 90,000 calls a second with 10 ms, answered 28,000 with the old throttle. With a first ration they answered 59,000 of 130,000, though on a quicker host.

## What lost

The model is `relay/gatedcrowd_test.go`. Its figures here are the failed calls of 170,000, with syncs of 1.2 ms, where windows that never close lose about 4,000.

| option | result |
| --- | --- |
| The usual time is learned only while nothing is held back | 111,609: a window that closed at the start never learned it |
| It is the mean less the standing queue, and may always rise | 4,101. But in a real overload the queue comes and goes, and passed for the usual time: 12% of calls timed out, with 10 ms |
| In an overload it falls whenever an answer is late | 138,372. A noisy host always has a late answer |
| The places that are kept shrink with the share of time in which calls wait | The second group of rows above: a few stalls took them away |
| Calls that were too late on arrival cut the ration | On a starved host it fell to the least, with idle cores: 6% `ok` |
| Calls beyond a ration try every other node | Halving all three rations then cuts only an eighth of the load |
| Trials once a second | With syncs of 0.5 ms, stalls of single nodes failed 4,294 calls, against 441: callers had no sound node left to hedge to |
| Two timeouts' places for all kinds | Beside a flood, the model's payments fell from 99.99% to 99.55% |
| Queues of a third of the spare time, with 10 ms; shedding a sixth | Beside a real flood, 86% to 92% of payments were `ok`. With half that queue 98.9% were, and when shedding 6%, 99.2%. Single runs |

The new hedges have a cost. With syncs of 0.75 ms, stalls of single nodes fail 3,900 of the model's calls, against 2,200, since a hedge after the usual time comes too late.
A new window that starts at the peak with slow syncs also refuses calls for half a second, before it has learned their time.

## Results

The standard set-up, with 10 million cards, in single runs of 12 s on a calm host. The build is from before `2a07567c`: it has the new hedges, the rations and the first new window.

| case | `ok` |
| --- | --- |
| the peak, 1,000 Go clients, 4 ms | 99.28%; 444 of 2 million were refused |
| the same with 10 ms, and a node stopped for 30 ms in every 100 | 99.96% |
| 330,000/s from 1,000 HTTPS callers, 10 ms | 228,000 a second. None was refused: the rest waited for a free connection |
| 800,000/s from busy clients, 10 ms | 368,000 a second, with a late generator. For 641 ms none was, while calls were flagged `catching_up`; we don't know why |
| 330,000/s from 1,000 Go clients; or a flood of 600,000 logins | nothing: the generator can't send that |

So overloads were timed on three nodes of one core, with folders in RAM and 600 callers, for 2 to 5 s. The new build ran before and after the old, while the host slowed down.
At its best, their capacity was about 40,000 a second with 10 ms and 20,000 with 4. In these runs no build answered 99% at those rates. Each cell has thousands of `ok` answers a second, and the share of the rest that was refused in time.

| offered | new | old | new again |
| --- | --- | --- | --- |
| 80,000, Go, 10 ms | 36; 98% | 22; 60% | 25; 87% |
| 40,000, Go, 4 ms | 26; 83% | 21; 89% | 11; 85% |
| 200,000, busy clients, 10 ms | 108; 98% | 97; 97% | 74; 93% |
| 60,000, HTTP, 10 ms | 41; 62% | 19; 19% | 13; 62% |
| 30,000, HTTP, 4 ms | 25; 67% | 22; 35% | |
| 20,000, and 100,000 logins, Go, 10 ms: payments `ok`, from the flood's start | 96.5% | 65.4% | 85.9% |
| the 20,000 alone: `ok` | 99.7% | 92.2% | 97.1% |

At half the capacity, straight after an overload, the second second was served in full. With one packet in 16 lost at one node, all of 40,000 calls were `ok`. No answer was wrong in any run.

**Missed.** No run refused 99% of the rest in time, and none kept 99.9% of payments. An overload of minutes wasn't timed.

**HTTP has a cliff.** At 84,000 a second these nodes answered 2,000 in time, and beside a flood of HTTP logins 4% of payments. Every call had then waited out its timeout in a socket.
In a node that only refuses, system calls take 43% of the time and reading the request 16%, so a refusal can't be made much cheaper.

## Not tried

- A client stops waiting at 90% of its timeout, and its node at 81%. Smaller margins would save some of the last timeouts, but flagged replies would come late more often.
- Serving the newest sockets first, so that HTTP keeps some answers past its cliff. [A later entry](backed-up-sockets.md) tried designs like it.
