# How many calls share a frame

**Superseded** by [the second engine's speed](second-engine-speed.md): calls now leave at a fixed gap.

**Problem.** With a flush after every call, a profile at 20,000 events/s had 36% of a node's CPU in system calls and futexes: nearly every event
was its own frame, WAL write and reply.

Both choices below were later replaced: lanes take turns by frame, and the gap became 150 µs. [speed.md](speed.md) says why.

**Lanes.** A coordinator has one lock, so a pool runs several. Round robin would divide every frame by the number of lanes, so a lane takes 128 calls in a
row. A lone caller thus uses one lane at a time, and a heavy one all.

**A gap between flushes.** `velocity load --rate 30000 --duration 3s` on three nodes, three runs each, on a 32-core machine that others were loading.

| least gap | nodes' write calls | client's system time |
| --- | --- | --- |
| none | 174,000 to 183,000 | 3.3 to 4.1 s |
| 200 µs, waiting on a timerfd | 81,000 to 91,000 | 2.0 to 2.3 s |

An earlier series that waited with `nanosleep` gave 176,000 to 205,000 writes with no gap, 114,000 to 131,000 at 100 µs, 95,000 to 103,000 at 200 µs and 82,000 to
86,000 at 400 µs. Latency and the nodes' CPU time were too noisy to tell the settings apart, so **the effect on latency wasn't measured**; by construction it
is at most the gap, and nothing for a call that follows a quiet spell. I took 200 µs, a tenth of the budget, and the timerfd because `nanosleep` keeps one of the
scheduler's cores while it waits.
