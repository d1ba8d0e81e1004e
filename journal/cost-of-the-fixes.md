# What the last round's fixes cost

**Question.** A dozen fixes touched the request path: longer id memories, ranked extremes, paged records, admission in the caller, and checks on disks and claims. None was timed alone.

**Method.** `efaac28` against `fcd9a36`, in turn, on a 32-core machine that ran nothing else: three nodes of six cores, 2 million preloaded cards, and 45 s of the attack mix at 165,000 events/s.
[The manual](../docs/performance.md#this-release) has every run, the warm-ups too.

**Result.** The median p99 was 1.62 ms against 1.65, and the CPU for an event 15.8 µs against 15.9: no difference that three runs can show. The p99.9 was worse in all three pairs, 3.5 to 3.7 ms against 2.7 to 3.4.
A second series, of `2363ddd`, had a p99 of 1.58 against 1.52, and a *better* p99.9 in all three pairs. So both differences are probably noise.

**What it doesn't show.** A fresh cluster has few runs, so it hardly pays for [the longer id memory](bugs/K19-an-id-counts-twice.md), which doubles the log and the filters that a new id asks.
HTTP, gRPC and five minutes at the peak weren't timed.

The costs in availability are in each bug's file. The largest are that a shard whose processes were all killed [needs all of them back](bugs/K2-folders-left-behind.md),
and that after the control shard's accepted risk [every shard waits for the others](bugs/K6-two-sides-serve.md).
