# Admitting calls by their deadlines

**Problem.** [The caller's window](one-window.md) suited a timeout of one second: an answer was late after 50 ms, 256 calls stayed in flight whatever happened, and shedding began after 500 ms.
A scorer has 4 ms. Three nodes of one core, offered 90,000 events/s by 50 clients, gave 55,700 `ok` answers a second with a timeout of 1 s, and 5,150 with 10 ms. They still stored 54,300 a second, too late. Those are single runs.
The excess was also refused at random, so a flood of logins took payments with it.

[A later redesign](rations.md) changed the target, the last start and the throttle. This entry tells of the first design.

## The rule

Everything scales with the timeout.

| part | what it does |
| --- | --- |
| The target | A window follows each answer's time toward a round trip plus half of what the shortest timeouts leave. 50 ms stays only as the ceiling for long timeouts, since a replica's wait for a confirmation is a deadline too |
| The last start | A call leaves only while it has as long as answers have lately taken. One with half of its timeout may always try, so an old estimate can't shut a shard out |
| Standing lines | A line that has stood for half a call's timeout serves its newest calls, and refuses the rest after a millisecond or a few |
| Kinds | Each event type and class of timeout has a line. The one that is least above its usual rate goes first, and may overdraw the window |
| Growth | Calls of a kind that has doubled aim at half of the queue. So a flood gives way to other tokens and other processes too, with no message between them |
| Sockets | The kernel stamps arrivals, and a call's timeout counts from then |
| The throttle | A relaying client whose calls keep being shed refuses most of the excess itself |

## What else we considered

These were judged on paper, and not built.

| option | why not |
| --- | --- |
| CoDel alone | It sees one local queue. Ours is in the replicas, behind several coordinators. We kept its idea that only a standing queue is overload |
| Refusing by measured delay, without a window | At five times capacity, one round trip of blindness admits five round trips of work |
| Credits from the replicas, as in Breakwater | A new protocol, for what the time of answers already says. It would let a replica announce its shortest timeout, which is still missing |
| Fixed priorities, as in DAGOR | Users would have to rank their event types, and an attack can come on the first |
| Replicas that drop late frames | Another replica may hold the frame, so the outcome would be `unknown`, and the row would be logged all the same |
| The sender's clock, for the time in a socket | It has whole milliseconds, may be a second off, and HTTP has none |
| The start of the thread's round | Free, but blind to the time before the round, and to a paused process |

## Each part by itself

The model in `admission/overload_test.go` has six real gates before one shard that serves 200,000 calls a second, with a round trip of 0.6 ms and some jitter. Refusals cost nothing there. It is deterministic.

| | with all parts | without that part |
| --- | --- | --- |
| The target by timeouts: `ok` at twice capacity, as a share of capacity, with 4 ms and 10 ms | 99.8%, 99.9% | 0%, 48% |
| The same at five times | 99.9%, 99.9% | 0%, 44% |
| Dropping unused places at the first late call: what a stall of 30 ms costs calls of 4 ms | 34 ms | 72 ms |

In the next table, payments take 70% of capacity with a timeout of 10 ms, beside a flood of three times capacity. The figures are the payments that were `ok`, from 100 ms after the flood began.

| the flood is | with all parts | without usual rates | without the tighter target | without the gain for small windows |
| --- | --- | --- | --- | --- |
| another type | 100% | 68% | 90% | 100% |
| another type, with timeouts of 1 s | 100% | 68% | 68% | 100% |
| another token | 100% | 48% | 64% | 97% |
| another token, with timeouts of 1 s | 99.97% | 18% | 29% | 85% |

The overdraft gains nothing at 10 ms. At 4 ms it takes payments from 96.6% to 99.95%. Sparing a favored line from shedding gains nothing in the model, which has no declines.
The flood's first queue costs payments 24 to 71 ms of their calls, since no late answer has warned of it yet.

A call's way through the gate, with its answer, takes 62 to 75 ns. A write and a read on loopback took 9.0, 13.9 and 10.5 µs, and with stamps 9.3, 11.0 and 11.5, on a crowded machine.

## On real processes

Three nodes shared one core of a machine whose load was 80 to 170, with the generator on three more. So the nodes stalled all the time, and only the comparison means anything.
The timeout was 30 ms. Old and new took turns, for three runs of 3 s each, and no answer was wrong.

| offered a second | old | new |
| --- | --- | --- |
| 50,000 by 20 quiet clients: `ok` a second | 889; 989; 700 | 3,910; 3,503; 6,566 |
| the same: timed out, thousands | 146; 131; 145 | 1.2; 2.1; 1.5 |
| 90,000 by a busy client: `ok` a second | 26,944; 8,220; 19,444 | 26,241; 18,434; 19,541 |
| 10,000 straight afterwards: `ok` | 56%; 89%; 77% | 96%; 74%; 76% |
| the same: refused | under 0.2% | 4%; 24%; 21% |
| 10,000 and 80,000 logins: payments that were `ok` | 16%; 8%; 12% | 50%; 40%; 48% |

The generator fell behind in the last row. The row of refusals shows the price: the old code stored those events, too late to score them.

## On the benchmark's machine, the aims are missed

The aim was `ok` answers at 80% of capacity under twice that load, and 99.9% of payments beside a flood of logins. **No case met it.** These are single runs of 8 s, with TLS and 10 million cards. A star marks a starved host.
The new build lacks only the log's line and the bound on the round trip's creep.

| case | `ok`, old and new | stored a second, thousands | timed out, thousands |
| --- | --- | --- | --- |
| the peak, 1,000 Go clients, 4 ms | 86.7%\*; 83.4%\* | 149; 145 | 154; 135 |
| 500,000 a second, 1,000 Go clients, 10 ms | 0.3%; 2.5% | 30; 43 | 1,601; 1,447 |
| 400,000 a second, 1,000 HTTP callers, 4 ms | 0%; 0% | 212; 204 | 86; 31 |
| 1,000,000 a second, four busy clients, 4 ms | 2.9%; 5.7%\* | 199; 290 | 865; 30 |
| the peak and 600,000 logins, busy clients, 10 ms | 11.7%; 15.2%\* | 253; 259 | 202; 2 |

- **At the peak with 4 ms, the new build refused 55,662 calls, against 309.** So it isn't shown to refuse only what would have been late. Both hosts were starved, and neither build was within its capacity for that timeout.
- In every overload the generator was itself over a timeout late at p99, and a third to two thirds of the calls got no answer. So these rows partly measure the generator. The HTTP calls queued in their callers.
- Busy clients' timeouts nearly went away. A thousand quiet clients still collapse, with a p99 of 2.5 s, probably [mostly in the generator](#where-a-thousand-clients-calls-wait). Without the throttle that case had 0.5% `ok`, and stored 39,000 a second.
- Payments showed no real preference: 16.6% `ok`, against 15.1% of logins. The generator skips calls whatever their type, and that run had no calm start to learn usual rates from.

The next step is a generator that keeps up, or smaller nodes.

## A delay that is no queue

**Problem.** At the peak, a timeout of 4 ms seemed to make the cluster slower and dearer than one of 1 s: a p50 of 1.8 ms against 1.0, 31 µs an event against 26, and those 55,662 refusals.

`relay/gatedcrowd_test.go` joins 1,000 real relays to six real gates, in simulated time. Frames leave every 300 µs for a shard that is under half busy, and a sync's p99 is 2.4 times its median.
The desk, the coordinator and the clients' throttle are left out. With the real median of 0.5 ms nothing fails. Slower syncs, as on a starved host, show the bug.
These are the failed calls of about 255,000, with a timeout of 4 ms, from single runs of prototypes:

| | syncs of 0.75 ms | 1 ms | 1.2 ms | the tests of floods |
| --- | --- | --- | --- | --- |
| before | 154 | 87,526 | 171,325 | pass |
| windows that never close | 4 | 1,046 | 5,819 | |
| no hedges | | 60,317 | | |
| timeouts cost a window nothing | | 30,888 | | |
| no tighter target for kinds that have grown | 38 | 1,061 | 22,603 | fail |
| a window narrows only once answers have been late for a target's time; for two | | 84,334; 68,615 | | fail |
| the tighter target gives up only the last period's standing queue | | 1,966 | | fail: 94% to 98% of payments |
| the same, by a minimum that rises over 1,024 answers; over 256 | | 19,234; 34,830 | | fail |
| **the same, but by the last period of steady use, and all of it until there is one** | 25 | 3,776 | 51,136 | pass |
| and a timeout that comes before the target costs no place | 25 | 839 | 30,084 | pass |

**The cause.** The round trip is the quickest answer, and the usual one takes about twice that with no queue at all. Calls that have grown aimed between the two, so the window closed, though fewer calls were answered no sooner.
Every kind counts as grown until a period without waiting calls has taught its rate. A closed window allows no such period, so it stayed closed.

**Decision.** Growth takes off the target no more than the queue that stands, which is a period's quickest answer less the round trip. In the test, with syncs of 1 ms, 33% of calls failed before, and 0.7% do now.
The last row lost on paper. Hedges have half of a timeout, so their timeouts say little. But where the target is longer than calls have left, nothing would narrow the window at all.

**Cost.** Once a window has found no standing queue, it remembers that until it has had a calm second. A flood that begins meanwhile gives way a period or two later. The row with 94% to 98% shows about what that costs, over two seconds.

**Still open.** With syncs of 1.2 ms, 15% of calls fail in the test, against 67% before and 2.3% without windows. The round trip should be the usual time of an answer without a queue, and we found no way to measure that while others queue.
A stall of all disks for 2 to 4 ms also costs about twice what it must: 1,150 calls in five stalls or so, against 603 without windows, 615 without hedges, and 504 without either.
The fix hasn't been timed on real nodes, so it isn't shown that this was the cause of the 55,662.

### Wrong guesses

- **An event costs more with a short timeout.** The benchmark divides CPU by the events that were acknowledged, and one that times out is still worked on. With those counted, 30.5 and 31.4 µs become 27.0 and 28.1.
- **Admission raised the median.** The build before it had 1.81 ms too. In the model, a timeout of 4 ms moves the median by under 0.1 ms, also with random stalls of nodes. Starved runs with a timeout of 1 s had medians of 1.2 to 1.8 ms, so the host is the likely cause.
- **Hedges close the windows.** They [add load](hedging.md#a-short-timeout-with-no-fault), but the windows closed without them too.

## Where a thousand clients' calls wait

A generator's lane hands each request to a child process through a pipe. The queue before that pipe has no deadline, and a call's timeout starts only once the child has read it.
So children with too little CPU send every old request with a whole timeout, and take its answer too late.

We offered 60,000 events/s by 99 clients, with 10 ms, on a crowded machine. Three nodes had two cores, and the generator two. A trial build timed each call inside its child. Runs took 4 s.

| | two runs | release 0.5, two runs |
| --- | --- | --- |
| p99 of the whole wait, ms | 136; 134 | 1,081; 872 |
| p99 of the lane's own lateness | 16; 5 | 19; 13 |
| p99 inside the client, by child | 29 to 37; 10 to 42 | |
| events acknowledged | 6,640; 20,385 | 1,487; 1,116 |
| events that one replica counted | 24,005; 53,484 | 116,941; 131,068 |

So most of the tail is outside the client, in the pipes, and the collapse isn't new. The rest is a client that outlasts its timeout, probably since its one thread has no time for its timers.
The 115 µs an event at 500,000 a second is the same division as above: with the calls that timed out, it is 22.
This wasn't repeated at full size. The generator should drop a request that is a timeout old when its child reads it, as its lanes do. Until then, that case says little about the cluster.

## What went wrong on the way

- **Windows that compete drifted apart,** until one coordinator had 365 places and later 8. One more place a round trip was too weak a pull. It is now 0.4 times the root of the size.
- **Cutting a window to the calls in flight** went by the moment of the late answer. Answers come in frames, so the last of a frame found almost none in flight. It now goes by the recent peak.
- **A window that touched its floor doubled its round trip,** and so its target, for good. Now it must have been that small for a whole period.
- **Growth was first the caller's,** and not the kind's. A coordinator that had only room for payments still aimed low, and 15% of them were refused.
- **A new window learned its round trip only after 100 ms,** and so filled all 2,048 places.
- **The round trip crept up under a lasting overload,** by a 256th every 100 ms, in the old code too. The standing queue passed for distance, and the target and the widest window followed it.
  Long queues make confirmations late, and every row is then delivered again. That is one cause of a served rate that decays over minutes, by reading; we haven't shown it on real nodes. A window in use now creeps only to a quarter of the timeout, or 25 ms.

## What it costs, and what it lacks

- A stall longer than the timeout now refuses events that used to be stored late, as `unknown`. They count only if they are sent again.
- Once one call in 64 has a short timeout, the others get only the rate that keeps the queues short.
- TCP gives a read the stamp of its last packet. So a link that never rests, as a proxy's, shows almost no wait, and a relay's keep-alive hides a long pause. Waits are never overstated, unless the clock steps forward.
- A separate busy client with only long timeouts doesn't know of the others' short ones.
- Where many coordinators' floors of 8 calls add up to more than a shard answers in time, they take the queue for distance. Large clusters are untested.
- The other known cause of decay is untouched: a flood of new keys outgrows memory, and cold loads cost more.
- A blocking call whose deadline has passed now returns at once, even if its context's timer is behind too. Whether that ends [an ordinary program's collapse](blocking-calls.md) wasn't measured.
