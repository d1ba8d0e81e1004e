# stress-2 and K20: with several shards, a burst caused an outage that didn't end

**Found** by an earlier tester (stress-2), and in the list of known bugs (K20).

**How it showed.** Three nodes on four cores served 2,000 requests a second, with 8 shards. After 10 s of 120,000 more, no answer was `ok` for as long as the light load went on.
20 s after the burst a node's stream was 19 s behind, and falling further. A quarter of its CPU was in the stream and the recompute, mostly resolving copies of ids, and 30% in collecting garbage.

**Causes.** There were four loops, and each showed only once the one before was gone.

| loop | fix |
| --- | --- |
| Each shard of an unconfirmed event delivered it to all the others, past the memory check. A second copy of an id costs far more than the first, so streams filled, shards declined, and more went unconfirmed | The leader sieves a delivery against its id index and its runs, and logs only what it lacks. Deliveries are admitted like other rows in bulk, in offers sized by the memory |
| A call that was unanswered for 400 ms was sent again, so a queue tripled the load. A write that one shard declined was stored by the others, and came back to it as a delivery | With many calls in flight, one is sent again only once it has been overtaken. Writes that need an overloaded shard go to no shard, but for probes |
| With 20 shards, the window's 2,048 calls took over a second. All timed out, and all had to be delivered | The window halves while most calls time out |
| A call that timed out left the window at once. With timeouts of 50 or 100 ms the window bounded nothing, and no frame was confirmed | A stand-in waits for the call's frames for up to a second, counts as in flight, and confirms them |

A replica that was behind also went through all its open answers for each notice, which took 14% of a node's CPU. It now does so once for a round's notices.

**Measured**, on four cores of a shared machine, one run each unless stated. "Whole" means that no shard had anything left to deliver.

| shards, light load, timeout | before the last fix that it needed | after |
| --- | --- | --- |
| 8, 2,000/s, 1 s | 0% `ok` 20 s after the burst | all `ok`, and whole, within 4 s |
| 20, 4,000/s, 1 s | 18% `ok` after 16 s | all `ok` after 5 to 7 s, whole after 5 to 9 s (three runs). This load is near what the cores can do: one run had flagged answers again after 18 s |
| 20, 2,500/s, 100 ms | 0% after 16 s | all `ok`, and whole, within 4 s |
| 8, 3,000/s, 50 ms | 0% after 14 s | all `ok`, and whole, within 2 s |

**Wrong guesses.** The sieve alone cured 8 shards, and 20 were still down. With the second fix the script passed for 20 as well, and I landed it. A later run on slower cores stayed down,
and so did every run with short timeouts, which the script doesn't try.

I considered having only the home shard deliver. But the home may be the one that lacks the event, and the others would still get a copy that they have.

**Why an event still ends up whole.** A row is left out only if an applied entry, or an earlier row of the same proposal, has the same call's copy: the same id, checksum, sender, time and definitions,
for at least the same families and as the home if need be. The offer is acknowledged by an entry that follows those. In doubt the row is logged.

**Cost.** A delivery waits until the leader has logged what it held, which is up to 270 ms more. A write that needs an overloaded shard no longer gets `ok` values from its other shards.
Calls that time out fill the window for up to a second, so while a majority is silent, a caller with thousands of calls a second gets `overloaded` sooner.

**Not done.** Eighteen cores. Past 16 nodes a leader still rests 50 ms for each shard that it delivers to, which wasn't measured again.
While a node is saturated, `cover.Missing` goes through all waiting notices each millisecond, which took up to 12% of its CPU.

**Tests.** These failed before: `sim.AShardLogsNoDeliveryOfAnEventThatItHas` (846 and 5,452 rows for 482), `sim.DeliveriesLeaveRoomForLiveWrites`, `sim.AnEventThatIsStoredAfterItsTimeoutNeedsNoDelivery`,
`coordinator.OnlyProbesGoToAnOverloadedShardUntilOneIsStored`, `coordinator.ManySlowCallsAreSentAgainOnlyOnceTheyAreOvertaken` and `coordinator.ACallThatTimedOutIsInFlightUntilItIsAnsweredOrGivenUp`.
`pool.TheWindowClosesWhileCallsTimeOutAndOpensAgain` tests new code.

The rests past 16 nodes [were shortened later](K20-large-clusters-rested-after-overload.md). After 6,000 unconfirmed events on 64 shards, deliveries went on for 0.4 s of simulated time with 16 nodes, and for 3.9 s with 17.
With the rest set to zero that was 1.3 s, and the bug no longer showed. The minutes that hundreds of shards would take aren't simulated.
