# Seats and keys moved to disks that couldn't hold them

**Found by** looking for other work that needs more room than there is, after [a kept log had filled a disk](0.6-leads-11-kept-log-leaves-no-room-for-the-resume.md).

**How it showed.** On real processes, `node replace` moved a shard of 162 MiB to a node with 300 MiB free. The command succeeded and the old node gave up its copy. The new one was then in its reserve and refused writes, so the shard had no spare.
A drain, a removal, a dead node's replacement, a change of shards and a backfill could do the same.

**Cause.** Nothing compared the sizes. The control shard only passed over a node that was nearly full already.

**Fix.** A first one checked only `node replace`, in the command. Two parts replace it.

- Nodes report their free space and their shards' sizes. Placement prefers a node with room, and no seat begins to move that doesn't fit. No shard is added by itself on nodes without room.
- The control seat that takes a command asks the nodes, places the leaving nodes' seats as the controller will, and adds up what each disk would get. It refuses the command if some node would lose its reserve, and would get more than without the command.

Neither touches what a replica stores or when it serves. A node of release 0.6 reports no sizes, and drops them when it relays a report. A node with a kept log reports no free space. Seats then move as before.

**The estimates.** Three nodes had the reference features, and 400,000 to 850,000 events of the last minute. Each row is one run, in MiB for one replica.

| work | estimate | it took |
| --- | --- | --- |
| retiring one shard of two: all of it | 62 | 71 |
| going from three shards back to one, a minute after growing: only the share of a retention that has passed | 0 | 7 |
| adding one shard to one: half of an even share | 22 | 54 |
| adding two | 21 | 64 |
| a backfill of 30 days: half of the shard | 43 | 17 |

Two thirds of so young a shard are runs, against 3% in [the sizing example](../../docs/sizing.md). Runs move whole with their keys, and so does much of a young log, so adding a shard took up to three times its estimate. One such run was accepted, and did take two nodes into their reserve.
We kept the half. By arithmetic it is about right for a log that has reached its retention, and nothing overrides that refusal.
A backfill's estimate is high instead, and far too high for a feature of rare events. So `--yes` overrides it.

**A wrong guess.** The forecast first included the moves for balance. While 500 nodes were doubling, that took 35 s, and a seat has 3 s to commit a change. Those moves never overfill a disk, so it now leaves them out.

**Cost.** `shards` and `features apply` now ask every node first, which takes 2 s if one hangs. A dead node's seat stays unfilled while no disk has room for it.

**Left.** A regrouping that the cluster begins by itself isn't checked. Nothing allows for the events that arrive during the work.

**Tests.** `control.ACommandIsRefusedIfItsWorkWouldFillADisk`, `control.NoSeatMovesToADiskWithoutRoomForIt`, `sim.ACommandIsRefusedIfItWouldMoveASeatToADiskWithoutRoom` and `sim.ASeatMovesOnlyToADiskWithRoomForIt` fail without the checks.
On real processes with small disks, the three node commands and a backfill were refused. A dead node's seats waited, and moved once the disk was enlarged.
