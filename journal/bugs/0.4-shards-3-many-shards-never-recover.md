# Many shards took an idle cluster down for good

**Found by** the test of reshardings, on real processes.

**How it showed.** After `velocity shards 300` on three idle nodes, each stayed above 100% of a core, every value was `no_majority`, and the control shard couldn't take the number back. A pause of 3 s did the same at 175 shards.

**Cause.** A replica without a serving majority put reminders of all its node's logs in each beat, [so that no shard resumes before its neighbours' evidence has come](s4-seed-older-folder-noticed-for-some-shards.md).
That is quadratic in the shards, and the receiver searched all its logs for each reminder. Of the loop's 2.05 s in a profile, gathering them took 0.99 and heeding them 0.55. The collector took 1.4 s more. Late beats then cost every shard its majority.

| option | outcome |
| --- | --- |
| Send all reminders once a second | Not built: a beat could then come without them, which is the race that they close |
| Gather them once a tick, and share the list | Not built: the bytes, and the receiver's work, stay quadratic |
| Put them in only a frame's first beat | Not built: release 0.4 drops them if that beat's replica isn't running |
| **An item of their own, at the start of each frame that has such a beat** | Chosen. A frame arrives whole or not at all, so the rule is as strict as before |

Release 0.4 can't read that item, so it waits for `upgrade finish`. The receiver finds a log by a map at once.

**Measured**, with three nodes of 512 MiB sharing four cores:

| 300 shards | all serve after |
| --- | --- |
| growing from one | 18.7 s; 1 read in 800 was `stale` |
| a pause of two nodes for 4 s | 0.6 s |
| killing all; rebooting all | 1.9 s; 3.5 s |
| emptying one | 7.4 s |
| shrinking to one | 21.6 s |

**A wrong guess** was that this would allow any number. 1,000 shards hadn't started after 55 s, and a third of the reads were flagged. That profile is flat: each shard beats, elects and syncs for itself.
So a number that gives the nodes over 256 seats each is refused, by `init` and `shards`, as is a running node's drain or removal that crosses it. Refusing it in `serve` was our first try, but an existing cluster's nodes must start with their old flags. Growing to 256 flagged none of 990 reads. Until the upgrade is finished, growth stops at 64. A lower number is always taken. More seats would need beats and syncs that shards share.

**Cost.** Numbers above that limit, which were promised. The limit is on the mean, and replacing a dead node may pass it.

**Tests.** `sim.NodesWithManyShardsSendLittleMoreWithoutAMajority` counts bytes: 40 shards sent 14 times as many without a majority before, and may now send 3 times. `control.MoreShardsThanTheNodesCanServeAreRefused` has the limit.
