# Keeping background jobs out of the way of requests

**Superseded** by [the loop](loop.md) and [the disk scheduler](disk-scheduler.md). Its benchmark has gone with the first engine.

**Problem.** Recomputes and compactions are long loops. Go has no priorities, and its scheduler polls the network only when a core
finds no runnable goroutine, or every 10 ms. A job that calls `runtime.Gosched` is runnable again at once, so it is always found first.

**Measured** with `BenchmarkYield`: one core, a job that yields all the time, and the mean wait from
a byte's arrival on a pipe to its being read. One run on a busy machine.

| the job yields by | the request waits |
| --- | --- |
| `runtime.Gosched` | 13,787 µs |
| waiting, through the poller, for a byte that it has just written to a pipe of its own | 61 µs |

The second makes the job come back in the same poll as the requests, so in effect it runs at idle priority, and it can't starve
because of the poll every 10 ms. It costs a few system calls a step. Sleeping wasn't tried: it would slow jobs on an idle machine too.

**How many at once.** One job of each priority for every three cores. A fixed number of slots would let one audit hold up every
recompute on a small node, so a job that has run for a second moves to one of a few slots for long jobs.

**At saturation.** A job that gives way still gets a step for each poll. Sleeping longer between steps was rejected on paper: a slow recompute keeps two
generations alive, which every request then searches. So a timed recompute doesn't start while the process uses over 70% of its cores, for up to three turns.
Memory still starts one. The gain in throughput wasn't measured alone.

**A recompute that its shard is waiting for** used to run unpaced, and so held a scheduler slot until Go preempted it. Two runs each, with 90,000 events/s offered to nodes
of two cores and 256 MiB, on a busy machine:

| | stored, events/s | p99 of the `ok` answers, ms |
| --- | --- | --- |
| unpaced | 36,300 and 36,600 | 122 and 440 |
| paced | 33,800 and 29,900 | 39 and 214 |

It was then paced, and only jumped the queue, until [lasting overload](overload.md#the-collapse-after-a-while) showed that it needs longer turns. A shard also stops less often: it may borrow half its share again while the node has room. Three runs at 45,000 events/s
were too noisy to show what that gains.

**Steps.** Between two calls of `Pace`, a recompute took 65 to 75 µs at the median and under 200 µs at the 90th percentile, also on a key with 500,000 new members.
The longest, up to 6 ms, were waits for the disk inside a system call, and adding a segment to the presence filter took up to 4 ms.
