# With many shards, slightly slow syncs stalled everything but requests

**Found by** the whole test suite. On a busy host, `growth.AnOperatorBringsManyShardsDownToOne` outlasted its 90 s.

**How it showed.** Three nodes (`--cores 2 --memory 512MiB`) on four cores went from 20 shards to one, under 200 events a second. A `slowdisk` build delayed each sync and write-out, by a mean of the first column.

| delay | busy loops | 0.4 | before the fix | with it |
| --- | --- | --- | --- | --- |
| none | 0 | | 13 s | |
| none | 16 | 17 s | 21 s | |
| 25 ms | 0 | in its first step after 100 s | the same | 19 s |
| 25 ms | 16 | | | 19 s |
| 60 ms | 0 | | | 59 s; 51 s |
| 150 ms | 0 | | the command wasn't confirmed | still copying after 100 s |

At 25 ms, the `audit` that followed took 23 s on both earlier builds, and 2.3 s with the fix. That may be the slow audit that a test saw just after a shrink. On quick disks it took 0.2 s, or 1.4 s beside the loops.

**Cause.** While requests write, [the disk's scheduler](../disk-scheduler.md) has one goroutine take every step in turn, syncs included. An append is two steps, so with 21 logs it took 42 times the delay.
Half a second counts as a hung disk, so no leader lasted. Requests didn't notice, since the write-ahead log takes no turns. Nor could the simulator, where nothing waits for one.
It is very likely also why [the control shard was late](control-shard-slow-to-confirm.md) in that test.

**Wrong guesses** were starved cores, a giver's narrower window, and imports' turns among backfills. The first two rows leave those 4 s at most.

**Fix.** Once a step, or a log's wait for its turn, has taken 50 ms, the next 2 s let syncs, renames and the logs' small writes go side by side. Bulk reads and writes still take turns.

| option | why not |
| --- | --- |
| Syncs never take turns | It would change what was measured at the peak, on disks that are well |
| A turn takes along all the syncs that wait | Each step still waits for the group before it, which doubles an append |
| A longer limit for a hung disk | An append would still grow with the number of logs |

**Cost.** For 2 s after such a stall, a request's sync can meet one small operation of each log and job. We didn't measure that at the peak.

**What is left.** At 150 ms the taker falls behind, and a quarter to a half of the answers weren't `ok`. A node's 20 streams share two threads, which wait for each sync, and were 40 s behind. The taker has a twentieth of the memory meanwhile.
Publishing each manifest on a goroutine of its own gained nothing at 60 ms, with 50 s, so we didn't keep it. Next, let a job lend its thread's place while it waits for a sync.

**Tests.** `scheduler.ManyLogsDontWaitForEachOthersSyncs`, in which an append took 4.2 s, and `scheduler.LogsTakeTurnsAgainOnceTheDiskIsQuick`. `realhost.KnownBugStreamsThatWaitForSyncsHoldUpOtherShardsJobs` shows what is left.

**A lead that it stalls requests** came from one run of the benchmark on a starved host, with 91% `ok`. We stopped the nodes and the caller for 30 to 300 ms about every second, together and apart, at 25,000 events a second.
In six pairs of runs, 0.4 had 75 to 98% `ok`, and this release 72 to 96%. The means were 86.0 and 86.7%. All twelve had that run's p99 of 1,003.5 ms, though nearly all their failures were refusals for overload.
