# The control shard confirmed no change on a slow disk

**Found by** the whole test suite. [The first entry](control-shard-slow-to-confirm.md) says how it showed.

**Full cores alone didn't repeat it.** Three nodes (`--cores 2 --memory 512MiB --shards 20`) shared four cores with the rest of this table. We timed `velocity shards N --no-wait`, for 21 and 20 in turn.

| beside | each command, in seconds | the mean sync of the write-ahead log |
| --- | --- | --- |
| nothing | 0.2, 0.2 | 1.4 ms |
| 32 busy loops | 0.7, 0.6, 0.7, 0.7 | 5.1 ms |
| `velocity load --rate 50000` | 0.8, 0.6 | 2.4 ms |
| both, which left a node 19% of a core | 1.0, 1.4, 1.9, 1.6 | 8.0 ms |

All succeeded. We didn't fill the disk's queue, which the failures had. This build also has [the fix for many shards](0.4-shards-3-many-shards-never-recover.md), and we didn't run 0.4 beside it.

**Slow syncs did.** We built with the `slowdisk` tag and several delays, and slowed all of three idle nodes with three shards. These are two such commands, in seconds.

| each sync takes | before | with no limit on an attempt | with the fix |
| --- | --- | --- | --- |
| 100 ms | 1.1, 0.9 | | |
| 250 ms | 1.6, 2.3 | | |
| 450 ms | 4.9, 2.8, and an erasure failed | 3.7, 3.1 | 3.0, failed |
| 700 ms | 7.4, 4.5, and an erasure failed | 5.7, 5.9 | 4.8, 5.6 |
| 900 ms | | | 7.4, failed |
| 1.2 s | both failed | 9.7, never committed | |

**Cause.** A change is eight syncs in a row: two to commit it, and six to prove the map current. One seat had 3 s for all that, and the next began the proof again.
We guessed that the controller's own maps kept winning their versions. They didn't: each change committed two syncs after it was proposed.

**Fix.** The 3 s are there to pass over a seat that is cut off. One that has seen its change committed isn't, so it finishes its proof, within the 8 s that its caller waited already.
Attempts that overlap would do more, but one that lingers could propose a change again after the operator had undone it.

**What that left.** A write of half a second counts as a hung disk, and such a replica stands in no election. So where all disks are that slow, a change may not commit at all, and the command says so.
We take that for the two failures with the fix, and didn't trace them.

**Tests.** `admin.ASeatThatHasCommittedAChangeFinishesItsProof`, and `admin.ASeatThatCannotCommitSoonLetsTheNextTry` for what must stay.

**An erasure** on such disks, with the fix, took 15 s at 450 ms and 8.9 s at 700. In four other runs it hadn't returned after 50 or 100 s. The one whose log we read had stored its tombstone, so we guess that a shard had no leader.

**The whole suite,** as plain `go test ./...` on four cores, then had no late confirmation. One test spun for ever on a log whose last entry wasn't committed, and is mended.

On 32 cores that other tests were using too, with a load average of 400, it had failed 15 tests when we stopped it. At least two were late confirmations, and those others that we read were timeouts, or replicas that had dropped out. So CI still runs four packages at a time.

## The rest

There were three more causes.

1. [A node's syncs took turns](0.4-slow-syncs-took-turns.md) while requests wrote. The runs above missed that, since their nodes were idle or their disks quick.
2. Where all disks were slow, each leader gave way to one that was no better, and each election was cut short by the next. A beat now says that its log is slow. While no majority of the others is quick, a write and an election get three of the replica's slowest recent writes more, up to 6 s.
   Going by its own writes alone would let the only slow disk keep the lead. A peer of 0.4 counts as quick, so such shards are as before.
3. A seat had 8 s. It now has 30 once it has nothing to propose, for as long as it answers a request for its status every 2 s. So a silent seat still costs 8 s.

These are seconds, for an erasure, two changes of the shard count and another erasure. An append is a write-out and a sync, each delayed by half of the mean.

| an append takes | before | after |
| --- | --- | --- |
| 450 ms | 7.7, 1.7, 2.5, 5.9 | 2.6, 1.2, 2.7, 3.7 |
| 700 ms | over 70, 1.6, 2.1, over 70 | 4.2, 3.2, 2.8, 5.5 |
| 1.2 s | over 70, and three failures | 7.9, 4.4, 6.4, 10.6 |

**Cost.** If a leader's disk hangs within 10 s of slow writes on it and on a peer, it is replaced up to 6 s later. A command that changes nothing can take 10 s for each seat to fail, where the seats answer but can't prove the map.
A write-ahead log that is a second behind still counts as hung.

**Tests.** `sim.AShardWhoseDisksAreAllSlowElectsALeaderAndKeepsIt` and `admin.AChangeIsConfirmedThoughSyncsTakeOverASecond`. `sim.TheOnlySlowDiskOfAShardLosesTheLead` and `admin.ASlowSeatIsWaitedForAndASilentOneIsNot` hold what must stay.

**A regression.** Starved nodes' writes look slow too, so their elections waited as well. In `sim.StarvedReplicasLetALeaderCatchUp`, a write's mean wait over 48 seeds rose from 2.60 to 3.09 s, where 0.4 has 2.70. The test failed, and was widened from 8 seeds to 16, which hid that.
Without the elections' extra time it is 2.58 s, but an erasure on slow disks then took up to 38 s. So they get it only while no write waits. The test has its 8 seeds again.
