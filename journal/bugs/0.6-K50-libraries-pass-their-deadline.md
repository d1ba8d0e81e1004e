# The libraries passed their deadline during a pause

**Found by** the libraries' own timings, on 0.6.

**How it showed.** With a proxy or a node paused, up to 1.7% of calls returned over 2 ms after a deadline of 4 ms.

**Cause.** There were two. The timers of asyncio, uvloop and Node count whole milliseconds, and the libraries let them round up. Python's blocking client then needed a switch of threads too.
The rest is the crowded machine: a bare sleep of 4 ms is that late about as often.

**Fix.** Python's blocking caller waits with its own deadline, and takes the result itself. The others set their timer early. While a reply can still come, they then poll the event loop until the deadline.

We timed 600 calls of 4 ms against a server that never answers, alternating 0.6, the new library and a bare sleep. These are two runs on four shared cores, with the machine's load between 22 and 60.

| | Median past the deadline in µs, 0.6 | Now | Calls over 2 ms late, 0.6 | Now | A bare sleep |
| --- | --- | --- | --- | --- | --- |
| Java, unchanged | 187; 260 | 136; 198 | 28; 9 | 29; 12 | 21; 8 |
| Python, blocking | 1,317; 1,375 | 345; 377 | 89; 113 | 19; 47 | 28; 25 |
| asyncio | 945; 1,017 | -45; 7 | 18; 67 | 10; 34 | 12; 42 |
| uvloop | 651; 717 | -327; -270 | 13; 38 | 1; 25 | 5; 34 |
| Node | 797; 849 | -280; -255 | 38; 3 | 16; 2 | 22; 3 |

**What we tried first** was the early timer alone. Calls then ended 0.3 to 0.7 ms early, and that lost replies. Against a server that takes 2.5 ms, uvloop got 202 of 300 where 0.6 got 292, and Node 213 where it got 292.
With the polling they get 289 and 271 against 287 and 277, and 270 and 296 against 291 and 299.

**Cost.** A call that was sent and times out keeps its event loop turning for about its last millisecond. Other work goes on meanwhile.
A reply that comes just after the deadline is no longer used: the blocking client got 268 and 224 of those 300, where 0.6 got 288 and 268.

**Test.** None asserts a time. `go test ./clients -run none -bench . -benchtime 1x` prints the lateness on a real cluster.
