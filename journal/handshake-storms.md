# Storms of TLS handshakes

**Problem.** Most HTTP/1.1 clients close a connection when its call is late, and dial for each call that finds no idle one. Under an overload, such callers [got almost nothing](backed-up-sockets.md#callers-who-hang-up).
It was worse than that. At a quarter of a node's capacity, one stall of 200 ms ended all answers **for as long as the load lasted**, even on connections that never hung up.

**Result.** Handshakes now take turns, and dialers that have hung up aren't answered. Established connections get most of their answers through a storm, and the storm usually ends within a second or two of its cause.
It doesn't always end on a crowded host, and the last of 1,000 callers that connect at once is 9% to 37% later.

## Measuring

Three nodes had their files in RAM, and all calls went to one of them, which had one core and could answer about 12,000 a second. The caller was a program on Go's `net/http`, with `timeout_ms=10` and a deadline of 15 ms. It counted `ok` answers, and didn't check their values.

- **Patient dials** go on for up to 10 s after their call has ended, which is what Go does.
- **Impatient dials** end with their call.
- A **steady** caller beside it kept its connections. Its calls count if they were `ok` within 15 ms.
- A probe made a new connection four times a second.

## The cause

In a profile that began two seconds before the stall, handshakes had 67% of the node's time, and the threads that serve calls had 20%. With impatient dials, not one handshake ended in time.

A handshake took 0.5 ms or more, so a core can do 2,000 a second at most. Once all calls are late, each of them dials, and any load above that keeps the storm going.
Each connection had its own goroutine, so thousands were ready to run at once. They filled every slot of Go's scheduler, and each waited behind all the others until its dialer had gone.

A stall wasn't even needed. On a crowded host, opening the first few hundred connections was enough.

## A cheaper handshake doesn't help

These are a server thread's microseconds for one handshake, as the medians of 500 in three runs on a busy host.

| handshake | time |
| --- | --- |
| ours: X25519 with ML-KEM, and a P-256 certificate | 649; 685; 666 |
| resumed from a ticket | 550; 565; 554 |
| X25519 alone | 489; 517; 510 |
| ours, with an RSA certificate of 2,048 bits | 2,466; 2,556; 2,473 |

Resuming saves a sixth, since TLS 1.3 still exchanges keys, and Go's client doesn't resume by default. It would also let a ticket stand in for a node's key, so tickets stay off.
Dropping ML-KEM saves a quarter, and gives up the protection against quantum computers. Neither closes a gap of several times. Whoever brings their own authority should avoid RSA keys for the nodes.

## What was tried

The load was 4,000 calls a second from four clients, with one stall. Each figure is from one run on quiet cores: the `ok` answers in each of the three seconds after the stall's.
The variants that take a turn before the hello is read are in `df46a32d`.

| variant | impatient dials | patient dials |
| --- | --- | --- |
| as it was | 0; 0; 0 | 0; 0; 0 |
| only skipping dialers that have hung up, on crowded cores | 0; 0; 2 | 0; 0; 0 |
| one turn, taken after the hello is parsed, by the newest and the oldest in turn | 46; 1,352; 713 | 582; 750; 51 |
| the same, and the thread yields its core | 1,888; 1,094; 3,995 | 4,003; 3,996; 4,002 |
| one turn, taken before the hello is read, with no yield | 4,002; 4,001; 3,999 | 1,395; 3,980; 2,813 |
| that, with a yield before the work | 3,925; 4,002; 3,998 | 4,000; 3,998; 4,001 |
| **that, with a yield after the work** | 4,001; 4,000; 4,002 | 4,006; 3,999; 4,002 |
| the last, but always the oldest first | 1; 157; 2 | 4,007; 3,972; 251 |

- **Skipping alone does nothing.** The node then works on those that are about to hang up. So does serving the oldest first.
- **The turn must come before TLS reads anything.** `GetConfigForClient` is the natural place for it. But a dialer that had hung up then still cost about 110 µs, for its stack, the parsing and an alert, which was nearly half of the core.
- **The yield is what bounds the share.** Beside calls that took 75% of the core, the node did 300 to 450 handshakes a second, where it had done 1,200. On an idle node the yield returns at once.
  Yielding before the work made a lone handshake on a busy node take 7 ms, against 3.
- **Turns for half of the cores were worse.** On a node of four cores with 10,000 calls a second, impatient dials recovered within a second with four turns, and not in three seconds with two.
- **Threads of low priority weren't built.** Go can't pause a handshake and resume it on another thread, and a thread can't stop being nice without a privilege.

### Probes, and other nodes

Nothing says who a dialer is before its handshake, except its address. So the turns that don't go to the newest go round the hosts.
With only the newest and the oldest, a probe took up to 3 s while a stall's patient dials were worked off. From its own address it took 15 ms.

**A wrong turn:** at first, a connection that waited for its turn could be evicted as a silent one is, after a second. Of 8,000 callers at once, an idle node of one core then dropped 4,072, where it had dropped none.
Next it kept its place among the few thousand that may greet. The port then stopped accepting, and probes waited for seconds in the kernel. Now it takes a place that callers don't use.

## Results

Twenty clients offered 3,000 calls a second, and the steady caller 300. The node was stopped for 200 ms, or offered 9,000 a second for two seconds. Old and new took turns three times, on a host that was crowded with other work.
The figures are the percentages of `ok` answers in the five seconds that began two seconds after the stall or the overload did. In nine of the old build's twelve runs, the storm had begun before that, as the callers first connected.

| cause; dials | old | new | steady caller, old | steady caller, new | slowest probe, new |
| --- | --- | --- | --- | --- | --- |
| stall; impatient | 0; 0; 0 | **0**; 100; 100 | 0; 0; 9 | **23**; 100; 100 | 190; 6; 8 ms |
| stall; patient | 0; 0; 0 | 77; 82; 99 | 0; 0; 0 | 90; 89; 99 | 55; 26; 17 ms |
| overload; impatient | 0; 0; 0 | 62; 98; 98 | 0; 0; 4 | 96; 100; 100 | 46; 9; 22 ms |
| overload; patient | 0; 0; 0 | 87; 86; 82 | 0; 0; 0 | 87; 87; 86 | over 5 s; the same; 4.7 s |

The old build's slowest probe took over 4 s in every run. Twelve earlier pairs, before waiting connections took callers' places, gave 0% for the old build each time. The new one had 60% to 100% in ten, and 11% and 38% in the others.

### The price

One aim was that 1,000 callers who connect at once to an idle node be no slower. **That is missed for the last of them.** These are the medians of 11 to 17 crowds, which took turns, in two sittings.

| cores | the median caller, old | new | the last caller, old | new |
| --- | --- | --- | --- | --- |
| 1 | 666; 508 ms | 508; 459 ms | 825; 632 ms | 939; 864 ms |
| 2 | 474; 387 ms | 415; 324 ms | 577; 452 ms | 631; 559 ms |

A crowd of 8,000 on one core took 8.5 s in place of 7.1, and none failed. The node now finishes connections one by one, where it did all key exchanges and then all requests. That takes about 12 context switches for each in place of 3, and 14% to 43% more CPU.
Leaving out the yield, or growing the goroutine's stack in one step, each won back less than a tenth. We took the trade, since a crowd passes within a second and a storm didn't pass at all.

## What is left

- **While an overload lasts, callers who hang up still get little.** The node can give them only a few hundred new connections a second for each busy core.
- **A storm can outlast its cause.** Go's client gives a new connection to its oldest waiting call, which has the least time left. We think that this is why it needs several at once to recover, but haven't shown it.
  On the node of four cores, four clients with patient dials and 2,500 calls a second each got at most 38% in the three seconds after a stall, against 0.3% before.
- **Patient dials can still fill every place.** After about 14,000 of them on a node with 10,000 places, probes failed for seconds, as they did before, while calls were served. [That was fixed later](bugs/0.6-K27-storms-of-handshakes.md).
- **A CPU quota wasn't measured.** A yield does nothing there, so the only bound is one turn for each core.
- A dialer that is asked for a second hello has its keys exchanged without a turn. So has one that speaks TLS 1.2, for half of that work.

## Showing it with the load generator

The program above isn't in the repository, and checked no values. So `velocity load --via http --blocking` now calls in the same way, with patient dials, and shares the generator's encoder, decoder and checker.
Its deadline is one and a half times the timeout, as that program's was. It has no impatient dials.

The benchmark ran with `--server-cores=3 --cards=20000 --warmup=1s --duration=5s` on a crowded host, so each of three nodes had one core. The two callers took turns three times, and the attacks added 3,800 requests a second to each rate. No answer was wrong.

| rate | `ok` with `http+ordinary+tls+10ms` | of all its requests, not sent | `ok` with `http+300+tls+10ms`, which keeps its connections |
| --- | --- | --- | --- |
| 12,000 | 46%; 66%; 54% | 11%; 5%; 11% | 98.6%; 99.6%; 98.6% |
| 30,000 | 47%; 28%; 2% | not noted; 20%; 68% | 91%; 85%; 79% |

- **At 12,000 the nodes have room, and the first connections are the overload.** This caller starts with none, while the other connects before the run. In the last measured second it got 9,000, 14,000 and 15,000 `ok` answers of 15,800.
- **The generator is part of the storm.** It pays for its half of each handshake, and falls behind. At 30,000 that hides what the nodes do, so the known issue names the lower rate. In two runs by hand it also used up its 20,000 file descriptors.
- **Within capacity it recovers.** In one run at 3,000 a second, a node was stopped for 200 ms. That second had 259 answers that weren't `ok`, and the next had none.
