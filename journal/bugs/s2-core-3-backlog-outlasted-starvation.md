# A backlog kept a shard down long after the starvation that made it

**Found by** a tester, on real processes: five seats, power cuts, and a minute of busy loops on the nodes' cores. The outage went on for up to 85 s after the cores were free, with 10,000 to 18,000 unlogged rows.

**Cause.** The loop's work grew with the backlog that only the loop could drain. The tester's profile had 54% of a node in the patrol that goes after late frames.

- A stream's start lists the whole backlog, and the receiver went through that list from its beginning in every round.
- A receiver without a stream asked for one every 20 ms. With round trips of a second, each of those queries caused another start.
- So did each fetch of a frame that the log had just taken over, and the oldest frames are the first to be both fetched and logged.

**Fix.** The receiver goes on from where it stopped, and checks the list once more at its end. Queries and fetches name the stream that they are about, and one that crossed a start causes no other.
A fetch passes over the frames that the log is about to bring.

We first hoped that [giving background threads their share](K69-starved-threads-stopped-the-node.md) had cured it. With only that, 2,510 writes were stored and 4,793 unknown from 20 s after the starvation on.
With this too, the patrol fell to a tenth of a node or less, but the script passed in only 2 runs of 6. In the others 59,000 rows were still unlogged, and the counters' jobs took most of the time.

**Cost.** A replica that has restarted needs one more round trip to get a stream from a peer that still has its former one. Queries and fetches are a few bytes longer.

**Test.** `cover.QueriesThatWaitForASlowPeerCauseOneStart`, which counts 11 starts without the fix. No test holds the cost of going through a start; `cover.AFrameOfAStartThatIsForgottenWhileOthersAreAwaitedIsMissedAgain` holds that it stays right.

## Why so few rows took so long

The profile misled us: the counters' jobs were the largest part of it, but the log wasn't waiting for them, and the stream had room. A line from each replica every 2 s,
with its term, indexes and queues, showed four causes. All come from rounds of the loop that take 200 to 500 ms.

| cause | seen | state |
| --- | --- | --- |
| With three cores or fewer the loop counts, and counted 16 KiB a round however much the round had taken in. Answers and the log's rows waited in that queue, which declines nothing below 16 MiB | 1.6 MB unfinished and growing. Followers applied next to nothing, so the leader committed nothing for 25 s | fixed: a round counts all that has been issued |
| A new leader proposed all its unlogged writes before it had applied its predecessors' entries | up to 7,800 frames applied a second time in 2 s | fixed: it first applies its term's opening entry |
| 200 ms of silence, or any write older than 3 s, replaces a leader, and nothing slows that down when each leader fares alike | 40 terms in 40 s, and no entry applied for over 20 s | fixed: hesitant elections |
| A round applied for 100 µs and proposed one entry, however long the rest of it took | five rounds a second, each applying one or two entries, with 1 MB unapplied throughout | fixed: both go on for as long as the round spent on what came in |

The backlog was within its bound of 4 MiB for a shard, so admitting it broke no rule.

**Measured** with the tester's script, whose busy loops end at 115 s. Its faults differ from run to run.

| build | unlogged rows on a node just after 115 s | the script says | all ready at |
| --- | --- | --- | --- |
| before | 49,000 to 58,000 | BUG, 1 run | not by 150 s |
| both fixes | 41,000 to 67,000, but for one node that was joining | ok in 2 of 3 | 139 s, 145 s, not by 150 s |
| hesitant elections and the second fix | 37,000 to 51,000 in one run | ok in 1 of 2 | 147 s in that one |
| hesitant elections and both fixes | 7,000 to 14,000 | ok in 3 of 3 | 123 s, 126 s, 137 s |

One of those three had ended its load by 135 s, so its verdict counts no writes. A fourth recovered by 121 s, and fell behind again while a compiler shared its cores.
With hesitant elections, a reason must last twice as long for each term that hasn't ended the backlog, and a leader is stuck only if the oldest write stays the same for 3 s.

The hesitation ends at 3.2 s, so that two elections fit in the 10 s after which voters resume.

**That wasn't the end.** We took hesitant elections for the last cause. On a busier machine the script then failed in 3 runs of 5, and a profile was flat: the stream, the collector and the loop had a third each.
That looked like plain lack of CPU, and we nearly left it there. The same line from each replica showed that the log moved by rounds, and not by time.

The first idea was a turn as long as the task had waited. With many replicas on a node, each one's wait includes the others' turns, so the rounds would grow without bound. All tasks share one deadline instead.
With that the script passed 3 runs of 3. Within 5 s of the starvation's end one stored 1,861 writes and left 198 `unknown`, where the failing runs stored at most 876.

**Cost.** After an election, frames reach the log one commit later. With three cores or fewer, a burst makes one long round in place of many short ones. A round with a backlog is up to twice as long.

**Tests.** `counters.WorkersOnTheLoopKeepUpWithLongRounds`, `ordering.ANewLeaderDoesNotProposeWhatItsLogHas` and `sim.StarvedReplicasLetALeaderCatchUp` failed before. In the last, a write waited 5.4 s for the log, and now waits 2.3 s.
`ordering.ALongRoundLogsMoreThanOneEntry` fails without either half of the last fix.

**What is left.** These five nodes use all four cores until the stream and a backfill have caught up, and two of those runs still had 39 and 44% of their writes `unknown` 20 to 35 s later.
A resent id's older copies are read from whole log entries, which is about a tenth of that CPU. That is work on speed.
