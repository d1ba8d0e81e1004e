# K69: on busy cores, a cluster stayed unready for minutes after its faults

**Since then,** jobs run at nice 6, and [this test was repeated for that](../jobs-give-way.md#on-crowded-cores).

**Found** in the list of known bugs, as tests that timed out on two cores, and by an earlier tester as an outage without a known cause.

**How it showed.** Five nodes of 160 MiB with five shards shared four cores. For 30 or 40 s callers overloaded them, nodes were killed and paused, and a feature was added.
That left 90,000 to 150,000 `unknown` events. Afterwards, with no load, replicas kept losing their majorities, and the events stayed on only some of their keys.

| cause | fix |
| --- | --- |
| Background threads ran at nice 10 and 19. Go's collector stops a process until every thread has had a turn, so the whole node waited for a thread with a hundredth of a core | No thread is niced. Background threads still displace no other when they wake, and yield every 100 µs |
| A change of features raised the version of every row that waited to be delivered. No shard then knew its own copy, and each logged a second, which costs far more than a first | The sieve takes a copy of another version, if the row's families are older than both |
| A backfill offered an unconfirmed event from each of its shards, and nothing sieved that | Those rows go as deliveries |

**Measured** beside four busy processes, one run each. The times start about 5 s after the last fault. The runs differ in how much they leave `unknown`, so only large differences count.

| | `unknown` | all serving, and nothing left to deliver | a node stood still for collections | the longest stop |
| --- | --- | --- | --- | --- |
| before | 117,000 | not after 90 s | 23 s of those 90 | 830 ms |
| not niced | not recorded | 50 s | 4.7 s | 85 ms |
| and the sieve | 93,000 | 14 s | 1.1 s | 84 ms |
| and the backfill | 86,000 | 8 s | 0.5 s | 46 ms |

Without the busy processes, two runs with all three fixes took 12 and 14 s, the backfill included. With the first two, one took 22 s, and another was at 60% of its backfill after 55 s.

**Wrong guesses.** `cover.Missing` wasn't among the 130 costliest functions of a profile. I expected starved jobs to be late, and not that they would stop the threads which weren't starved.
[The first measurements](../loop.md#the-idle-class-not-taken) had seen stops of 166 ms, but a small heap is collected several times a second.
Raising a starved thread's priority needs privilege, and a goroutine can't leave a niced thread without handing that to others.

**Cost.** Where cores are shared, requests wait more often for background work. Three nodes and a generator on four cores, at 8,000 events a second, had a p99 of 17, 17 and 25 ms before, and 27, 29 and 64 after.
The median was 2.3 to 2.7 ms, and is 2.3 to 3.7. Nodes with cores of their own weren't measured.
With many shards the jobs then starved the loop, so [they now rest while it is late](s3-load-2-backfill-with-many-shards.md).

**What is left.** While deliveries take all the CPU, the slowest replica of a shard can be over 0.5 s behind, and its node is then not ready.
A feature that stayed `correcting` for 137 s waited for the recompute, which was one of the starved jobs. I didn't reproduce that.

The fault test and the growth tests pass together on two cores, but that day they did without the fix too. With four busy processes on those cores, the short fault test timed out with and without it.
In repeats, most of its stalls found nodes waiting for the disk, which other work had saturated. One was in the sync of the whole file system that a start makes.
One of three such repeats gave up after 312 s, having failed `available`, and one of two runs of the growth tests failed, with no replica serving. I didn't rule out other causes than the disk.

**Tests.** These failed before: `realhost.ABatchJobGetsOnBesideABusyThread` (6 ms of a core beside a rival's 500, now about 250),
`sim.AChangeOfFeaturesDoesNotHaveWaitingDeliveriesLoggedAgain` (1,328 rows for 482) and `sim.ABackfillLogsAnUnconfirmedEventOnce` (482 for 300).
`realhost.BackgroundJobsDisplaceNobodyAndKeepTheirShare` replaces a test that asked for the nice values.

## CI runs the README's command

`.ci/run` still ran half as many packages at once as `go test ./...` does, and ran the simulator apart, with an hour's limit. So nothing showed whether the README's command passes. On two cores it didn't.

| run on two cores | took | failed |
| --- | --- | --- |
| first | 19 min | the simulator, at `go test`'s ten minutes for a package. Its 30 seeds of each kind need about 24 minutes of CPU time, going by 5 of each, and its scenarios 3.5 |
| with 2 seeds of each kind | 12 min | `faulttest.ShortRun` and `load.EveryFlawIsCaughtOnAClusterWithHistory`, [both by their timing](flaky-tests.md#the-fault-tests-90-s). Other work shared one of the cores during the second |
| with those mended | 11.5 min | nothing. The simulator took 173 s |

CI now runs plain `go test ./...`, and the 30 seeds beside it, so it tries all that it did. Whoever runs only `go test` gets fewer seeds than before.
