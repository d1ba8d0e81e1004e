# s4-last1-3: `velocity status` hid a damaged log in a whole shard

**Found by** a tester of the latest fixes.

**How it showed.** One node's disk was nearly full, so another's damaged log had to wait for its repair. `status` showed that node as `not ready` and gave no reason. Only `--shards` had the note.

**Cause.** All three replicas served, so the shard was `ok`, and the plain report left out every such shard with its notes.

**Fix.** It also lists an `ok` shard in which a serving replica waits for something. One that only has a replica on its way to a seat is still left out.

**Test.** `velocity.StatusSaysWhatAServingReplicaOfAWholeShardWaitsFor`.
