# A proxy's threads

**Problem.** 40,000 events/s through one proxy should have a p99 of 2 ms. A calm host gave 2.6, and starved ones 23 to 2,300.

**Cause.** A proxy had a node's share of front threads, one for three cores. So with `--cores 4` one thread did all the work, and at that rate it is nearly full.
In a profile of a full one, the write of each reply took 45% of the time, and all system calls 60%. The client took about a sixth.

**Decision.** A proxy has a front thread for each core but one. They share one client, as a node's share one pool: the relay runs on the first, and each has its own lane to the replicas.
The default of two cores still gives one thread, which suits a proxy beside one scorer.

`http+200+proxy@40000` with `--cores 4`, on young state, in runs of 10 s:

| | p50, ms | p99 | a node's CPU for a request, µs | steal, in cores |
| --- | --- | --- | --- | --- |
| one thread | 0.63; 313; 1,532 | 2.59; 395; 2,310 | 15.1; 15.4; 17.7 | 0; 0.8; 1.8 |
| three, with a client each (`3274b68b`) | 0.75; 1.15; 91 | 43; 7.3; 688 | 26.5; 27.9; 22.6 | 0; 1.3; 3.1 |

**Wrong guess.** That more threads were enough. Each client then made under 30,000 calls a second, so all relayed, and the nodes paid 11 µs more. The 43 ms was one stall of 80 ms, whose cause wasn't found.

With one client for all threads (`774e9ce7`), a profile at 34,000 requests a second showed no relayed call. In two runs of 7 s, the p99 was **1.12 ms** on a calm host, and 1.93 on a starved one.
A later run of 60 s on `deep` state had 1.06 ms, and no second over 1.5.
A node paid 20.6 to 21.1 µs a request, which is still 6 more than behind one thread. The likely cause is that threads with time to spare send more and smaller frames. That wasn't checked.
