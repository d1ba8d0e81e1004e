# Having a returning region look for a promotion first

**This was built (`153f0789`, `a00f8e36`) and taken out again.** [Why](#why-it-was-taken-out) says what the next design must meet.

After `promote --yes`, the old region came back and said `ok` without the new one's events until its backup ran. Only the commands read the store, and an outage of the store alone must not flag a running cluster.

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

## Cost

Such a region is unavailable after a total restart until its backup runs, or an operator says `promote --yes`. Both need the control shard. Each frame costs one more call, which reads the map, and with a standby the clock. That wasn't measured.

## What it left

- A region that is cut off as a whole, or keeps a majority of any shard, doesn't look. It can't tell the first from an outage of the store, so only a lease would help, as a setting.
- A look finds nothing if the promotion couldn't mark the backup, until the new region's restore has marked it. Waiting for the old region's restore too would close that, and make it depend on both stores.
- A cluster that never restores its standby's backup doesn't know of it.

## Why it was taken out

The test of the fix showed five outages on real processes, each twice or more. Two took no fault but a restart, and one had no way out but accepting a risk. That is worse than the bug, which takes a forced promotion and callers that return to the old region.

| find | what happened | cause |
| --- | --- | --- |
| regions-1 | After a power cut with one control node still down, no shard answered. In 0.4 the whole ones do | The look and the operator's word were changes of the map |
| regions-2 | With 0.4's `backup --follow` still running, a restart stopped the region for good | The restore armed the wait, and only a new backup could end it |
| regions-3 | Healthy shards refused for 118 s | The backup looks only as a round begins, and its round was waiting for a lost shard |
| regions-4 | A cluster whose standby was long retired stopped at its next restart | Nothing ever forgot the standby, and no operator could beforehand |
| regions-5 | A minority gave no `stale` values after 10 s, and still passed `/routez` | Every frame was refused |

## To try next

- Flag values as `stale`, dated by when the node last knew its role, and refuse nothing. That alone ends regions-5, and makes the others no outage.
- Give the look, and the operator's word, to any node directly, which passes it on. Then neither needs the control shard.
- Look in a goroutine of its own.
- Arm the wait only from the backup that can end it, and let it lapse once the standby's own backup is old.
