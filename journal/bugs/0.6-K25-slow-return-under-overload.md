# A node that returned under overload was slow to be ready (open)

**Found by** the [check of release 0.6](../checking-0.6.md). A node with a fifth to a third of a core wasn't ready for 80 s, and once not for over two minutes. We found two causes, and fixed one.

**The first cause.** A replica that serves hands its regular keys to the workers 8 KiB at a time, and each step waits behind the requests. Under overload a step took 40 to 50 ms, and not a fraction of one.

**Fix.** A step now has 8 KiB for each 2 ms that the last one took, up to 256 KiB. That adds at most a twentieth to the workers' work, and nothing changes while they keep up.

Three nodes had a core each, and were offered 70,000 events a second while they went from one shard to three. They stored about half of that. One node was away for 12 s.

| | ready after, in seconds |
| --- | --- |
| before | 31.3, 31.1, 22.6, 20.6, 21.1 and 28.9 |
| after | 18.9, 10.7, 18.2 and 23.1 |

The machine was crowded, and the runs vary by more than the fix gains. Most of the time that is left goes to gaining on the log.

**The second cause is left.** With all three nodes on one core, the one that returned got a fifth of it, and each of the others two fifths. It wasn't ready after 53 s. Its skim is a job, and jobs run at nice 6, which also gives way to other processes.
A process without privileges can't raise a thread's priority again, so the skim would need threads of its own. Those would then hold up the requests of the node's other shards. We didn't try it.

**Test.** `counters.WorkersThatAreBehindDoNotDrawOutTheLoadingOfRegularKeys`. None shows the second cause, which is the kernel's choice.
