# The burst

**Problem.** Offered 500,000 events/s by four busy Go clients, three nodes answered 75% in time. The aim is all, at a p99 of 2 ms.

All runs below had three nodes of seven cores and a generator on ten, on one virtual machine and one disk, with a million cards. Each is one run of 14 or 16 s. Steal is the cores that the host withheld.

| each on top of the last | stored, thousands a second | `ok` | p50 | p99, ms | steal | what was full |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 357 | 27% | missed | missed | 3.8 | the generator, a second late |
| frames 300 µs apart, in place of 100 | 395 | 78% | 21 | missed | 0.56 | the clients, whose windows were full |
| a goroutine for each lane, and a sender for each client | 500 | 99.4% | 3.5 | 44 | 0.04 | the three workers, at 93% |
| [own cores, and workers that poll](own-cores.md) | 504 | all | 1.28 | 18.6 | 0.02 | the same |
| four workers, cheaper counting, threads that aren't locked | 504 | all | 1.18 | 10.6 | 0.03 | the generator's senders: 5.7 ms late at p99 |
| a build with a profile | 504 | all | 1.03 | 6.2 | 0.01 | the same: 2.4 ms late |

The profile's row is one pair, and the floor's p99 was 1.56 before the first and 1.15 before the second. So its own gain isn't known.

Over a whole minute, the final build had [a p99 of 28 ms](timing-0.4.md).

## Against the roofline

| µs for an event | measured | the prototype |
| --- | --- | --- |
| the loop, in frames of 30 rows, with its polling | 2 | 1.6 |
| the workers, without polling | 4.5 to 5.5 | 2.0 |
| the stream, the log and Raft | 2.2 | 0.9 |
| the generator's sender, with the client's checks and hashing | 5 to 6 | |
| the client's lane, with the generator's checks | 3.8 | |

Apart from system calls, which go by frames, the loop takes about 0.4 µs a row. One node of 16 cores stored 1,004,000 events/s from eight clients, all `ok`, with a p50 of 1.1 ms and a p99 of 38.
We didn't offer it more, so whether some thread caps it under 1,500,000 is unknown.

## The client

A call's 2 KB went from its caller's core to whichever of three readers had the deciding reply, and the caller wrote to three sockets whenever a flush fell to it.
Now each lane is one goroutine that works in rounds, as a front thread does. The caller only queues the call, so the call crosses cores twice, and the coordinator's own state never does.
Writes leave 250 µs apart, since they wait for a sync anyway, and reads 100.

| one node, files in RAM, 165,000/s, single runs | p99, ms | the generator's CPU, µs |
| --- | --- | --- |
| lanes that poll, and then sleep in Go's poller | 1.75 | 27.6 |
| lanes that poll, and then sleep in a system call (`22614c0d`, "Keep a client's lanes out of Go's poller while they are busy") | 0.71 | 26.2 |
| **lanes that sleep in a system call at once** | 0.85 | 18.3 |

The first row was a bug. The thread that waits in Go's poller runs the first goroutine that it finds ready, and while that one polled, nobody waited for the other lanes.
Polling lost because it would fill one of an application's cores for each lane.

| also tried | result |
| --- | --- |
| Dividing a call on its lane (`215ef39c`, "Divide a call on its lane, not in its caller") | 10.2 and 10.1 µs against 10.3 and 10.4 |
| Cores of their own for the generator's senders | no gain in two runs |
| Nodes of six cores, and seven senders on 13 | all `ok`, with a p99 of 25 ms |

## A silent node

A paused node's link gathered five seconds of frames in the caller. After 750 ms of silence it now gets one every 50 ms, as long as the others make a majority.
[That had lost before](callers-process.md) on the longest call, on a busy machine. It is back for the memory, and wasn't timed by itself.

## The profile

`cmd/velocity/release.pgo` merges CPU profiles of a node under a burst, of one under HTTP, of the generator, and [of one on the deep state](an-events-cost.md#each-change). Only `deploy/build.sh` uses it, since as `default.pgo` it would have every build compile all packages twice.
To renew it, merge new ones from `/debug/pprof/profile` with `go tool pprof -proto`.

## Left

- The four senders are busy for three quarters of the time, so much of the tail is their own queue. The machine has no cores for more.
- Single seconds of 20 to 46 ms, once or twice in a run. [They were traced later](tail.md).
- A rolling restart of nodes with one core, at 45% of their rate and with files in RAM, flagged nothing in two runs. A third was void, since answers were flagged before any restart.
- Kills and pauses of 7 s, one every 12 s for a minute, flagged nothing at 44,000/s on nodes of two cores. The worst second was 187 ms.
- A slow disk wasn't timed, for want of a way to slow one of three nodes' without privileges.
