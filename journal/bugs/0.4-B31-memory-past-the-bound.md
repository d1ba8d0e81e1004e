# A node can pass `--memory` (partly open)

**Found by** the test of overload.

| scene | `--memory`, in MiB | the peak before | now |
| --- | --- | --- | --- |
| [costly rows](0.4-costly-rows-stalled-a-shard.md) | 512 | 639 | 417 |
| [a replica that falls behind under overload](0.4-B19-erase-waits-for-the-load.md#the-stall) | 128 | 280 | 149 |
| plain overload | 512 | | 428 |
| plain overload | 128 | 149 | 149 |
| 3,500 or more connections that each send 60 KB at once | 512 | 605 | 543 |
| simultaneous explanations of a key with 450,000 events | 512 | 572 | not measured, and unchanged |

The first two fed themselves, and are fixed. What is left is bounded, but not by `--memory`:

- A busy process takes about 128 MiB whatever its bound, which is why the manual asks for 512.
- Each connection has buffers of its own. We didn't profile that.
- An explanation may list 500,000 copies, and a node runs two. A limit by memory would refuse keys that small nodes explain today. Keeping only the page that is asked for would end it, and we didn't attempt that.

**Test.** `sim.KnownBugAnExplanationKeepsToItsNodesMemory` shows the last.
