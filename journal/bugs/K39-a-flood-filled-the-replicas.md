# K39: replicas that one caller had filled declined every caller's writes

**Found** in the list of known bugs. [The callers' side](late-2-slow-shard-fills-the-window.md) was fixed earlier.

**Cause.** A replica at one of its bounds on memory declined all writes, and the share that replicas agree to shed was chosen by frame. Neither knew who had sent what.

**Fix.** A replica adds up the bytes that it has lately held for each caller, which is the first part of a frame's id. A caller with under half of the usual share isn't shed, and has a reserve past the bounds.
The replicas see the same frames, so they agree on all but marginal callers without a message. In a node, each token now has its own frames, ids and memory of an overload. No format changed.

| choice | why |
| --- | --- |
| It counts what was held, not what was offered | A flood that has been declined sends only probes, and would look light |
| Shares halve each second, but not while the replica is full | Or the light caller would soon be the only one |
| The usual share is the mean over bytes | With equal callers none is light, and they are shed as before |

**What failed.** The first reserve was a quarter above each bound. On real processes the flood used that up itself: rows that were admitted while unlogged took the stream's backlog to 187% of its bound.
It also left out the bound on rows that wait for the disk. The scorer still had 327 to 543 events refused. The reserve is now counted apart.

**Measured** with three nodes of 64 MiB and 4 shards on three cores, a scorer at 500 events a second, and a flood of 40,000, one run each.
Before, the scorer had 1,122 events refused and 485 unknown of 18,577. After, all 18,438 were stored. Its median stayed at about 125 ms, since the cores were saturated.

**Cost.** A map update for each frame of writes. A replica may hold a quarter more rows than its lesser bound. A node's tokens no longer share frames. None of that was timed.

**Limits.** A Go client or a node is up to eight callers, one for each lane. Without TLS, all of a node's HTTP and gRPC callers are one. A flood that is spread over so many callers that none has twice another's share is shed with the rest.
Reads aren't spared when the workers are behind. The nodes in those runs peaked at 115 to 161 MiB, before and after, which is far past their 64. We didn't look into that.

**Tests.** All six cases of `sim.ReplicasThatAFloodHasFilledStoreALightCallersWrites` failed before, and the two with tokens fail without the coordinator's part.
It replaces the test that was expected to fail. `serve.LightCallersTogetherKeepWithinTheReserve` and its neighbours test new code.
