# What the fixes to 0.4 cost on the request path

Several fixes add to each call: a stamp of its arrival, a look at the node's clock, a check for accepted losses, and a load of the client's current pool.

**Method.** `edd8ea7c` and `2e665be2` ran in turn, three times each, on a quiet machine of 32 cores: `cases --cards 1000000 --cases go+reads --duration 15s` of [the benchmark](../bench/README.md). A star marks a starved host.

| | p99 in ms | the reads' p99 | a node's CPU for an event, in µs |
| --- | --- | --- | --- |
| 0.4 | 1.78, 1.61, 1.42 | 0.96, 0.92, 0.82 | 17.9, 15.8, 15.3 |
| with the fixes | 1.73, 1.53, 2.24* | 0.99, 0.87, 1.25* | 16.6, 15.9, 16.8* |

Every answer was `ok` and right. The medians of the p99 and the CPU are 7% and 5% higher, and both lie inside 0.4's own range. So a cost of that size can't be ruled out or shown.

**Not measured:** aged state, other ways in, each fix by itself, and the observers' small writes, which need more than three nodes.
