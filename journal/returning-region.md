# Having a returning region look for a promotion first

The first design (`153f0789`, `a00f8e36`) refused callers, and was taken out. [The second](#the-second-design) flags values, and stands.

After `promote --yes`, the old region came back and said `ok` without the new one's events until its backup ran. Only the commands read the store, and an outage of the store alone must not flag a running cluster.

## The first design

| option | outcome |
| --- | --- |
| A lease that the backup renews | Rejected. It alone covers a region that is cut off, but makes the store and the command part of every answer |
| The control shard's new leader sets a flag in the map | Rejected. Data shards answer before it has a leader, and callers may have an earlier map |
| Every node that starts waits for a look | Rejected. A rolling restart in an outage of the store would stop the cluster |
| A node waits for a look, or for a peer that knows the role | Built |

Only the last was built. A node keeps one bit in memory, and passes it on with its answers to members' calls. At first the bit was lost only when all nodes were down together, so one survivor vouched for a region that had served nobody. Now a node also drops it after 10 s without word of a majority. A node without it refuses frames, and says so in its view of the cluster.
The backup then puts the time of its look in the map, which therefore doesn't change in normal running.

The look counts only in the backup that the standby follows, since a second backup elsewhere never has the mark. The standby's own backup names that one, which is also how a cluster knows that it has a standby.

A waiting node is ready once it has reached a peer. Otherwise a Kubernetes Service would keep the backup from the nodes that wait for it.

### Cost

Such a region is unavailable after a total restart until its backup runs, or an operator says `promote --yes`. Both need the control shard. Each frame costs one more call, which reads the map, and with a standby the clock. That wasn't measured.

### What it left

- A region that is cut off as a whole, or keeps a majority of any shard, doesn't look. It can't tell the first from an outage of the store, so only a lease would help, as a setting.
- A look finds nothing if the promotion couldn't mark the backup, until the new region's restore has marked it. Waiting for the old region's restore too would close that, and make it depend on both stores.
- A cluster that never restores its standby's backup doesn't know of it.

### Why it was taken out

The test of the fix showed five outages on real processes, each twice or more. Two took no fault but a restart, and one had no way out but accepting a risk. That is worse than the bug, which takes a forced promotion and callers that return to the old region.

| find | what happened | cause |
| --- | --- | --- |
| regions-1 | After a power cut with one control node still down, no shard answered. In 0.4 the whole ones do | The look and the operator's word were changes of the map |
| regions-2 | With 0.4's `backup --follow` still running, a restart stopped the region for good | The restore armed the wait, and only a new backup could end it |
| regions-3 | Healthy shards refused for 118 s | The backup looks only as a round begins, and its round was waiting for a lost shard |
| regions-4 | A cluster whose standby was long retired stopped at its next restart | Nothing ever forgot the standby, and no operator could beforehand |
| regions-5 | A minority gave no `stale` values after 10 s, and still passed `/routez` | Every frame was refused |

## The second design

Nothing is refused, and no step needs more than one shard's majority.

**Nodes share an interval, not a bit.** An uptime runs from the first to the last time at which any shard served in a majority. Agreeing on the time [was not enough](bugs/0.4-return-1-waiting-majority-counts-as-up.md). Two that are within 10 s of each other join, and otherwise the later stands. A look is a time too, and counts if it isn't before the interval's start.
So late messages and paused nodes need no timers, where the bit needed a second of deafness. The command never reads its own clock: it hands back the end of the uptime that it was given before it read the store.
A node sends its uptime with the beats that a returning replica needs before it serves, with members' calls, and to all members after a look.

| how a value is flagged | outcome |
| --- | --- |
| Leave out the cover, as a minority does | The first plan. A call then waits for its deadline, and a stored event is `unknown`, which is an outage by another name. Only coordinators of 0.4 get this |
| Put an age beside the cover, and take the first reply | One node that wakes from a pause would flag a healthy cluster |
| The same, but wait until a majority has sent an age | Chosen. Any reply without one still wins |

| what ends the doubt | why |
| --- | --- |
| The followed backup has no later mark | It is read beside the rounds, and before the command has a current map. After a power cut the command restarts too, and may never get one |
| The standby's own backup says that it was a standby after the uptime began | So the restore that found the standby can end the doubt, whatever release the backup runs. This one is a change of the map |
| `promote --yes` on the active cluster | It goes to any node. With a control majority the cluster also forgets its standbys, at any time |

A lost region usually takes its bucket with it, so the promotion that matters often leaves no mark. The look therefore reads the standby's backup too. If that is away it counts for nothing, or else the loss of a standby would flag the active region at its next restart.

A standby lapses after three days without a word, but only while the cluster knows its role. Lapsing by age alone, as first planned, would have unflagged a region that was down for a week.

### Cost

- After a whole restart, values are `stale` until a command has looked. A following backup asks twice a second.
- Their age runs from the standby's last word, which the map takes once a minute. So it can be a minute too high, and an active cluster with a standby makes a map a minute.
- With a standby, each reply of a replica reads the clock. Without one it tests a length. Neither was measured.

### What no look can show

- A region that is cut off as a whole, or keeps a majority of any shard, was never down. It can't tell that from an outage of the store, which must flag nothing. Only a lease would help, at that price.
- A promotion that left no mark is missed while the standby's backup is away too, or hasn't run since.
- A cluster that never restores its standby's backup doesn't know of it.
