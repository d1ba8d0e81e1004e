# Costly rows stalled a shard

**Found by** the test of overload.

**How it showed.** One node (`--cores 2 --memory 512MiB`) had 512 features of 10,080 buckets, on few keys. For 70 s, 24 callers sent it batches of 1,000 events.
It stored 20,384, and none in the last 30 s. Ten seconds after the load it still refused a lone event with `no_majority`, and had grown to 639 MiB. In another run it stored nothing after the first 6,096.

**Cause.** Such a row takes about 2 ms, and the workers' backlog was bounded only by its bytes: 16 MiB, or minutes of work. On few cores the loop does that work itself, and all of it in one round.
After a round of seconds the replica had heard no majority, so it declined the next writes. But it still read stale values for them, which cost as much, so the next round was as long. In a profile, 76% of the time went to touches while nothing was stored.

**Fix.** Each worker measures its speed, and a replica declines frames as `overloaded` once its workers have half a second of work. That costs no reading. On the loop, a worker's turn ends after 50 ms.
The same callers then had 35,000 events stored in 70 s, about evenly, and the first event afterwards was stored at once. The peak was 417 MiB.

| option | why not |
| --- | --- |
| Weigh a row by its features and buckets | Its cost also depends on what its keys hold, on what is resident, and on the cores |
| Decline once the oldest command is old | By then a quarter of a second's arrivals have been taken, which may be a minute's work |
| Bound rows from the log likewise | Live writes would keep a replica from applying its log. Those rows have a small bound of their own |

One stall mustn't look like a slow worker. So a speed is the better of two spans, and 64 KiB are always taken.

**Cost.** Two more readings of the clock in each turn of a worker, and on the loop one for each command. A single frame is still done in one piece.

**Test.** `counters.CostlyRowsAreAdmittedByTheirTime`.
