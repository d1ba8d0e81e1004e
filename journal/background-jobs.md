# Keeping background jobs out of the way of requests

**Problem.** Recomputes and compactions are long loops. Go has no priorities, and its scheduler polls the network only when a core
finds no runnable goroutine, or every 10 ms. A job that calls `runtime.Gosched` is runnable again at once, so it is always found first.

**Measured** with `BenchmarkYield` in `internal/host/realhost`: one core, a job that yields all the time, and the mean wait from
a byte's arrival on a pipe to its being read. One run on a busy machine.

| the job yields by | the request waits |
| --- | --- |
| `runtime.Gosched` | 13,787 µs |
| waiting, through the poller, for a byte that it has just written to a pipe of its own | 61 µs |

The second makes the job come back in the same poll as the requests, so in effect it runs at idle priority, and it can't starve
because of the poll every 10 ms. It costs a few system calls a step. Sleeping wasn't tried: it would slow jobs on an idle machine too.

**How many at once.** One job of each priority for every three cores. A fixed number of slots would let one audit hold up every
recompute on a small node, so a job that has run for a second moves to one of a few slots for long jobs.
