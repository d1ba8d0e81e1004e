# A backlog kept a shard down long after the starvation that made it

**Found by** a tester of this round, on real processes: five seats, power cuts, and a minute of busy loops on the nodes' cores. The outage went on for up to 85 s after the cores were free, with 10,000 to 18,000 unlogged rows.

**Cause.** The loop's work grew with the backlog that only the loop could drain. The tester's profile had 54% of a node in the patrol that goes after late frames.

- A stream's start lists the whole backlog, and the receiver went through that list from its beginning in every round.
- A receiver without a stream asked for one every 20 ms. With round trips of a second, each of those queries caused another start.
- So did each fetch of a frame that the log had just taken over, and the oldest frames are the first to be both fetched and logged.

**Fix.** The receiver goes on from where it stopped, and checks the list once more at its end. Queries and fetches name the stream that they are about, and one that crossed a start causes no other.
A fetch passes over the frames that the log is about to bring.

We first hoped that [giving background threads their share](K69-starved-threads-stopped-the-node.md) had cured it. With only that, 2,510 writes were stored and 4,793 unknown from 20 s after the starvation on.
With this too, the patrol fell to a tenth of a node or less, but the script passed in only 2 runs of 6. In the others 59,000 rows were still unlogged, and the counters' jobs took most of the time.

**Cost.** A replica that has restarted needs one more round trip to get a stream from a peer that still has its former one. Queries and fetches are a few bytes longer.

**Test.** `cover.QueriesThatWaitForASlowPeerCauseOneStart`. No test holds the cost of going through a start; `cover.AFrameOfAStartThatIsForgottenWhileOthersAreAwaitedIsMissedAgain` holds that it stays right.
