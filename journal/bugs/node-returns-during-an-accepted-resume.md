# A node that returned during an accepted resume kept the shard down for good

**Found by** following a lead. [Trimming the control log](K25-K26-K53-the-size-of-the-map.md) had left resumes stuck, and was taken back. But data shards trim their logs in any case,
so every old cluster is in that state, and no kind of seed had both expiry and accepted risks. With both, 15 seeds of 60 never recovered.

**How it showed.** One disk is emptied, one node is away, and the operator accepts the risk. The absent node then returns within about two seconds. `status` says for ever that the shard waits for
"the other replicas to agree to resume".

**Cause.** An emptied replica that starts from the founder's state takes a new Raft id, so the first founding entry never commits, and a second must follow. The founder's log now has the later term, so it tells the
returning replica to set its own aside. That one had only been killed, and still took itself for the seat's holder. A holder ignored such a message, and waited to hear of a successor, which only the founding could name.
Expiry merely widens the window: any founding that is slow to commit has it.

**Fix.** The message says that it comes from a founder, and a holder that has no leader heeds it. Its log is kept, as after any accepted risk.

Our first runs also showed values that were too low. Those were the new scene's fault: it went on sending events to groups that the ledger took for safe.

**Tests.** `sim.Seeds/expired3` and `expired6`, of which 30 seeds of 160 failed before.
