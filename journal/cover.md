# Cover, in place of the merge

**Problem.** The first engine made a value exact by merging two replicas' lists of events for each key. So an event was touched three times on each key, a hot key needed tapes,
and lists that didn't fit needed a settle mode. Its profile was flat, and [tuning had run out](latency.md).

**Choice.** A replica tells its peers the order in which it came to hold frames. Its own values are exact once a peer has listed the frame, and it has counted all that this peer listed before.
[Architecture](../docs/architecture.md) has the rules. Two programs decided it before any product code was written:

- A prototype of the request path, with real sockets and syncs, had a p99 of 1.0 ms at 165,000 events/s, 1.4 at 500,000 and 1.9 at 1,000,000. The first engine had 7 to 70 at 165,000 in the same runs.
  About a quarter of its events were read twice. It had no Raft, recovery, checksums or history.
- A model of the protocol passed 350,000 schedules, and had a failing one for each of 44 natural mistakes. Those with a counterpart here are [planted in the simulator](../docs/simulator.md).

## Where the product differs from the model

| model | product | why |
| --- | --- | --- |
| A coordinator resends the same frame | Every retry is a new frame | A frame is then immutable and short-lived, and the id index makes the copy harmless. The price: an event that is answered slowly can be logged three times |
| `strict` takes one round if all seats cover it | Always two | That rule had the least search, and saved a round only in the best case |
| A stale age dates from a covered read frame | It comes from the replicas' proofs, as before | They were there, tested, and need no frames |
| A frame that came by the log is listed like any other | A notice names a log index instead | A replica that catches up would otherwise list millions of frames |
| Notices name the last tombstone or definitions entry | They vouch for those, and for imports, once the peers have applied them, or after 500 ms | Vouching at once would hold up a peer's values for as long as it lags |

The shard log is lazy: entries of 48 KiB, synced ten times a second.

## What went wrong

The first run of the simulator passed its seeds with three seats, which proved less than it seemed to. It didn't yet lose notices, or let workers lag.

- **A restart counted unlogged frames under other definitions than the log's**, which gave a wrong `ok`. Fresh seeds found it. [Frames that are never covered](uncovered-frames.md) has that and the other faults of a review.
- **A replica that lagged never caught up at the peak.** A leader sends old entries one message at a time, and the follower's lazy sync answered each after 100 ms: 1 MB in 130 ms, against a log that grew by 11 MB/s.
  A follower now syncs at once what is already committed, and a message has up to 4 MiB. That wasn't enough, since the leader also rested for as long as its own slow read had taken.
- **The quickest stream set the rate of the log.** In one run of five minutes 0.06% of the answers were `ok`, and no replica had caught up at its end. It didn't recur in six tries, so the cause is from reading.
  A replica whose stream is too far behind declines writes, and stops applying frames that it doesn't hold. The third replica went on taking them alone, and the log brought them to the other two, which so stayed full and behind.
  Now every replica declines while no majority has room. The first version went by the sign that holds imports back, and so refused live writes during a backfill, in 6 of 12,800 fresh seeds. It now goes by a sign of its own, which is given only after a second, since it outlasts a brief shortage.
  A scenario shows the mechanism, and the next long run, of the first version, was 94.6% `ok`. One run doesn't prove the cause.
- **Full replicas took different writes.** With 256 MiB a node and 100,000 events/s offered, no answer was `ok` for 19 s, until the load ended. No stream was full, and the log took 26,000 rows a second throughout.
  All three replicas sat at their bound of unlogged rows. Each applied the log at another moment, and gave that room to whatever came next, so no write had a majority.
  Declining by the frame's id, and more as a replica fills, was not enough. A follower fetches what the leader took and applies it later, so it is always the fuller one: in the simulator 131 writes of 4,000 were stored, against 132 before.
  Now beats carry the share that a replica has no room for, which follows its recent peak, and all go by the majority's. In the same scenario 989 events were acknowledged for 1,528 logged rows, against 470 for 4,043.

97,280 fresh seeds, over all 16 kinds, found no wrong answer. One flagged an answer, where the simulator had struck a second node while the first still had a damaged log.
