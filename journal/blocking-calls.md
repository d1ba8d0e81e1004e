# Blocking calls in an ordinary program

**Problem.** An ordinary program starts a goroutine for each request, calls `Record` with a deadline, and keeps Go's default collector. Offered 165,000 events/s on twelve cores, it stored 137,000 with a p99 of 1.8 s.

**Where it stands.** With [the lock gone](shared-client.md) and the changes below, all answers are `ok`. On twelve calm cores the p99 is about 8.5 ms, where the same program without any client has 3.8. The aim is 2.
The latest change didn't move that figure, but it keeps a program that is short of cores from falling behind. The tail comes with Go's collections, and half of a request's garbage is the reply's features.

## Lanes that kept the program's slots

A trace of Go's scheduler showed what a collection does. On nine cores, two slots belonged to the program's senders, and two or three to the collector. The client's lanes held three or four more, mostly while they slept.
A lane slept in a system call, and Go takes a slot from such a thread only when its monitor has seen it there twice. So the goroutines that the lane had just woken shared about two slots.

**Decision** (`24d62375`). A lane whose calls are blocking ones parks in Go's poller. A caller wakes it by setting a deadline in the past, which puts it first in line for that caller's slot, and the caller parks a moment later.
So the lane is woken at each of its flushes, even if the process is too busy to look into the poller. That was the fault of the earlier trial, below.
Lanes of asynchronous calls sleep as before. Their callers don't give up their slots, and we didn't time the change for them.

The next change (`faa20a66`) passes the reply by pointer, which takes about 800 bytes off the stack. These are runs of 5 and 6 s against one node in RAM, in turn, on a busy machine. Each cell has the p50 and the p99 in ms.

| | before | the lane parks | and the smaller stack |
| --- | --- | --- | --- |
| six cores, 100,000/s | 6.4, 32 | 0.63, 10 | 0.63, 7.9 |
| | 1,434, 2,933; 39% `ok` | 0.80, 16 | 0.76, 17 |
| | 10.6, 54 | 0.74, 13 | 0.72, 12 |
| µs a request | 41.7, 48.6, 44.0 | 37.4, 42.2, 41.5 | 36.4, 40.8, 38.5 |
| nine cores, 120,000/s | 0.70, 8.1 | 0.61, 3.3 | 0.60, 3.0 |
| | 0.66, 4.9 | 0.68, 4.4 | 0.60, 4.6 |
| | 0.78, 9.7 | 0.67, 5.3 | 0.70, 7.4 |
| µs a request | 41.7, 39.8, 44.0 | 41.5, 41.5, 42.5 | 39.3, 40.1, 42.8 |

So parking matters most where cores are scarce. The smaller stack saves about 1.5 µs, and nothing in the tail.
A program on five cores that was stopped for 0.3 s at 50,000/s was back at a p99 of 2 ms in the second after. One that is offered more than its cores can do still collapses: at 150,000/s on six, 10% of answers were `ok`, against 0.3% before.

### The floor, and the other designs

In the trial `f6400648`, variants take turns every 1.7 s. The **floor** replaces `Record` with a wait of about 0.7 ms, and keeps its garbage. It also skips the check of the answer, which takes about 2 µs.

This is one run of 60 s at the peak, on three nodes and a calm host. Times are in ms.

| | p50 | p99 | the median turn's p99 | outside collections: p99 | during them: p50 | and p99 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1.20 | 8.6 | 2.11 | 2.6 | 6.8 | 32 |
| **the lane parks** | 1.07 | 8.5 | 2.23 | 7.8 | 4.0 | 15 |
| two lanes, which park | 1.08 | 8.7 | 1.89 | 3.5 | 7.3 | 50 |
| the floor, which waits for no disk | 0.95 | 3.8 | 1.31 | 1.4 | 4.1 | 20 |

About 2% of calls meet a collection, which is enough to set the p99. The second row's 7.8 may be a spell of [slow syncs](stalls-of-three-minutes.md#the-hosts-disk): its calls waited 4.8 ms for the cluster at p99, and the first row's 1.9.

This is one of 80 s, with an earlier form of the trial, while the host withheld 0.4 cores:

| | p50 | p99 | outside collections: p99 | during them: p50 |
| --- | --- | --- | --- | --- |
| before | 1.28 | 37.6 | 25.3 | 17.5 |
| at most two lanes | 1.23 | 34.4 | 30.7 | 19.3 |
| two lanes, which yield before they sleep | 1.15 | 19.5 | 12.1 | 10.4 |
| **the lane parks** | 1.02 | 23.1 | 10.8 | 7.5 |
| two lanes, which park | 1.05 | 14.1 | 10.5 | 7.0 |
| the floor, which waits for no disk | 0.91 | 6.8 | 3.0 | 7.6 |

This is one of 66 s at 120,000/s, on nine cores and one node in RAM:

| | p50 | p99 | during collections: p50 | and p99 |
| --- | --- | --- | --- | --- |
| before | 0.74 | 6.6 | 5.0 | 20 |
| the lane hands its slot over before it sleeps (`entersyscallblock`) | 0.73 | 3.5 | 3.6 | 10 |
| it yields before it sleeps | 0.67 | 3.9 | 2.8 | 9.6 |
| it parks, and is woken through the kernel | 0.66 | 3.1 | 1.9 | 9.0 |
| **it parks** | 0.66 | 4.6 | 3.1 | 16 |
| two lanes, which park | 0.64 | 3.6 | 3.2 | 13 |
| the floor | 0.92 | 2.1 | 1.3 | 4.0 |
| the floor without the features' garbage | 0.92 | 1.4 | 1.2 | 5.2 |

A row has at most eleven collections, so these tails don't rank the cures: an earlier run had them in another order. We chose by the medians, and by the wake-up that doesn't need the poller.
A limit of two lanes might gain more, but it would also cap a larger program's rate.

### What else we tried

- **No deep stack,** now that the frames are smaller. Copying stacks took 12% and 15% of the program's time, against 5% and 6% with it.
- **`GOGC=400`.** In two pairs of 8 s the p99 was 4.7 and 5.8 ms, against 4.2 and 4.0. The heap was still growing in runs so short, so they may not show what it does later.
- **A smaller reply.** A feature takes 104 bytes. Reordering its fields would save 8, which leaves twelve features in the same size class. Keeping them on the caller's stack would work only for a caller that lets no part of the reply escape, and would cost any other more. We built neither.

## Earlier changes

These figures are from a small program and a canned node, on three or four cores of a crowded machine. The same binary's total CPU varied by a fifth there, so only parts of a profile can be compared.
At the peak, the program's CPU went from 47 to 39 µs a request, and its p99 was 21, 12.6 and, on a starved host, 18.6 ms.

### Where a call's time went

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

### Wrong guesses

We took the rest to be the program's own. With the call left out, it took 19 to 24 µs a request at 45,000/s, against 35 to 42, and a goroutine still started 1.7 to 4.6 ms late at p99.

We had also tried lanes that sleep in Go's poller. In five pairs at 45,000/s, the p99 went from 6.5, 5.6, 3.8, 5.5 and 5.0 ms to 3.7, 2.6, 2.2, 24.7 and 3.1.
We dropped that as noise, and because a process whose cores are full looks into the poller only every 10 ms.

With 1.7 to 4.4 cores of steal, 0% to 72% of answers were `ok`. We guessed that a lane waited behind all the goroutines, and missed that they were waiting for the lanes' slots.
