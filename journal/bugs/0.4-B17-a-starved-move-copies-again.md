# On starved cores, one short fault kept a resharding unwell (partly open)

**Found by** [the check of 0.4](../checking-0.4.md), and seen again by two later tests. [The first entry](unknown-writes-during-a-growth.md) didn't know the move's share.

**How it shows.** Confine three nodes (`--cores 2 --memory 256MiB`), some busy shell loops and `velocity load --rate 4000 --duration 60s --lanes 1 --check-events 100000` to four cores.
After 20 s run `velocity shards 4`. Six seconds later, stop the first node for 2 s with SIGSTOP. These runs lasted 44 to 84 s.

| scene | busy loops | writes not stored | one node's `velocity_id_lookups_total` | the move took |
| --- | --- | --- | --- | --- |
| the pause alone, with four shards from the start | 12 | 0 | 979 | |
| the move alone | 12 | 0 | 1,510 | 20 s |
| both | 12 | 14,077; 0 | 122,630; 1,433 | over 42 s; 26 s |
| both | 18 | 4,005; 52,869 | 15,437; 78,137 | 36 s; over 40 s |
| both, with the fix | 18 | 2,021; 1,881; 0 | 12,398; 32,059; 9,236 | over 40 s; over 40 s; 41 s |

In the worst run all three nodes were unready at once, and nothing was `ok` for 4 s, 25 s after the pause. After the bad run with 12 loops, all was `ok` at the first look, about 11 s after the load.

**Cause.** We logged each offer that was proposed, and each new replay. The trouble feeds itself:

1. A giver that isn't retiring may have a whole `delivery.Window` under way, however slow its takers are. That is megabytes, or many seconds of their work.
2. Its logged progress ends before the oldest pass that isn't taken. A new leader offers all the rest again (`replayerOf` in `internal/replica/rollout/backfill.go`).
3. A taker logs a `Backfill` unsieved. It also forgets an offer once it has answered it, so a repeat that crosses the answer is logged too (`acknowledge` in `internal/replica/delivery/inbox.go`).
4. Those rows are old copies, which cost about 16 times as much (`OldCopyCost`), but they are paced as new ones. In a bad run's profile, the stream and the recompute spent 29% of the node's time judging them, and the request path 13% more.
5. Leaders then change again, most likely because their loops are late: 200 ms of silence is enough while writes wait.

In the worst run the giver went from term 2 to 12, and its replay began seven times in 25 s. Over the last 22 s of those, its logged progress went from entry 261 to 310, of over 1,200.
That is about 10,000 rows' worth, and the takers logged over 100,000. In the whole run, 27,469 of their 314,084 rows were repeats of the very same offer.

So the search for older copies (`tiers/find.go`) is where the time goes, as was suspected, but the move makes those copies itself.

**Fix.** It changes no format.

- Every giver starts with the narrow window of a retiring shard, which widens only while passes are taken promptly. So a new leader has little to offer again.
- A taker's leader remembers the backfills that it has answered, and answers their repeats again.

Later runs had 18 loops too. Without the fix, 6,592 and 29,953 writes weren't stored, and the move took 32 and 73 s. In one with it all were stored, and the move took 35 s.
So with 18 loops, four runs without the fix left 4,005 to 52,869 writes unstored. Two of the four with it still left about 2,000, and two left none.

**What is left no longer needs the pause.** These later runs had 18 loops, and about 240,000 writes each.

| scene | refused | `unknown` |
| --- | --- | --- |
| the move and the pause | 970; 117; 925 | 0; 0; 0 |
| the move alone | 15,372; 2,716; 0 | 35; 52; 0 |
| neither, with four shards from the start | 0; 439 | 0; 0 |

So that load is all that these cores carry with four shards, and a move adds to it. Most refusals came in its second half, which has the double writes. We didn't tell their cost from the copying's.
Unlike [an import](0.4-press-2-import-still-fails-requests.md), a move doesn't slow down when callers are held back, since that would prolong the double writes. We didn't try an erasure beside a fault.

Logging progress more often, or sieving the offers that begin a term, would spare the little that is still offered twice. A sieve looks each id up, which is much of an old copy's cost.

**A backfill didn't show it** in one run, with 64 MiB, 12 loops and the same pause: it took 9 s, and all was `ok`. Its window is unchanged, since its node paces its offers. Its repeats are now recognised too.

**Test.** `sim.ASlowMoveLogsEachRowOnce` shows step 3, and `rollout.AGiversWindowFollowsItsTaker` the window. The simulator charges no time for CPU, so it can't show the whole loop. `node.KnownBugAMoveKeepsItsPaceWhileCallersAreHeldBack` shows that pace.
