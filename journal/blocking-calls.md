# Blocking calls in an ordinary program

**Problem.** An ordinary program starts a goroutine for each request, calls `Record` with a deadline, and keeps Go's default collector. Offered 165,000 events/s on twelve cores, it stored 137,000 with a p99 of 1.8 s.

**Where it stands.** With [the lock gone](shared-client.md) and the two changes below, all answers are `ok`, with a p50 of 1.16 ms and a p99 of 21. The aim is 2. The program's CPU went from 47 to 39 µs a request.
Those are single runs of 10 s, and the second had a slightly starved host. Two later runs of 7 s had p99s of 12.6 and, on a starved host, 18.6.

The other figures are from a small program and a canned node, on three or four cores of a crowded machine. The same binary's total CPU varied by a fifth there, so only parts of a profile can be compared.

## Where a call's time went

At 40,000 calls a second, in µs, in three runs in turn:

| | at first | the caller makes its reply | and waits on a deep stack |
| --- | --- | --- | --- |
| growing the goroutine's stack | 6.1, 7.3, 7.3 | 7.0, 5.7, 5.4 | 2.9, 3.4, 3.9 |
| the lane, which is one goroutine | 9.8, 9.1, 8.3 | 7.8, 7.4, 7.2 | 8.7, 9.3, 7.0 |
| `StartRecord` | 5.3, 5.3, 4.9 | 4.7, 4.7, 4.5 | 4.6, 4.9, 3.9 |
| the `select` on the reply and the context | 1.7, 2.2, 1.9 | 2.2, 1.3, 1.3 | 2.3, 1.8, 1.4 |
| the program's own `context.WithTimeout` | 1.9, 2.9, 3.3 | 2.6, 1.9, 1.7 | 3.4, 2.6, 2.7 |
| the whole process | 46, 46, 48 | 42, 41, 42 | 45, 46, 42 |

**The caller makes its reply** (`35427593`). The lane filled in a kilobyte of features, and the caller then copied them from that core. Now the lane only wakes the caller, which fills them in once.
A canceled call gets a goroutine that sees it to its end, so that observers and totals still count it.

**A deep stack** (`530facc0`). The start of a call needs about 2 KB more stack than the wait. Go sizes a new goroutine's stack by what the others were using at the last collection, when most were waiting.
So most calls had their stacks copied twice. The wait now has a frame of 2 KB, which raises that average. One such frame before the start also makes any copy early, while there are few frames to adjust.
That halved the time in copies, but the whole process showed no gain beyond the noise.

## What is left is mostly the program's

With the call left out, and only its context and its garbage kept, the program took 19 to 24 µs a request at 45,000/s. With the call it took 35 to 42.
Even without the call, a goroutine started 1.7 to 4.6 ms late at p99.

The collector is the likely cause of the tail, but that wasn't proven: `GOGC=400` showed nothing on the crowded machine. A call makes 1,900 bytes of garbage in eight pieces, and the reply's features are about half of it.
Only a form of `Record` that reuses its reply could save those, and `StartRecord` is that form already.

**Lanes that sleep in Go's poller** leave their thread to the callers that they have just woken. In five pairs at 45,000/s, `Record`'s p99 went from 6.5, 5.6, 3.8, 5.5 and 5.0 ms to 3.7, 2.6, 2.2, 24.7 and 3.1.
That wasn't kept. It is within that machine's noise, and a process whose cores are full looks into the poller only every 10 ms.

**Once such a program falls behind, it collapses,** in every build. With 1.7 to 4.4 cores of steal, 0% to 72% of answers were `ok`, and some seconds had none.
Its goroutines have no bound, and a lane probably waits behind them all in Go's run queue.
