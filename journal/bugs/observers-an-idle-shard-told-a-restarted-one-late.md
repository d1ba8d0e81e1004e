# An idle shard told a restarted observer late

**Found by** running a scenario with other seeds. It failed on 5 of 12.

**How it showed.** An observer returned on a newer disk, which showed that the shard had resumed without some events. The shard was idle, and its values stayed `ok` for up to a minute.
An observer that had lost its disk likewise knew nothing for up to a minute.

**Cause.** An observer only answers. A node speaks when its logs are ahead of the last answer, and otherwise once a minute.

**Fix.** After its start, an observer asks each node that it observes to tell it again, until that node has. The node then no longer goes by the last answer. This begins with cluster version 3.

| option | outcome |
| --- | --- |
| Have the scenario send an event | Tried first. It hid the delay |
| Tell every observer each second | Not built. Each message has the histories of all the node's shards, and idle nodes would send them for ever |
| Have the observer send its answer unasked | Not built. Nothing would acknowledge it, and a former observer's old words would be heeded |
| **The observer asks to be told** | Chosen. The exchange that follows is the usual one |

**Cost.** One empty message about five times a second to each such node that is down, until it has run beside this process.

**Tests.** `sim.RuleAnIdleShardTellsARestartedObserverAtOnce` failed before. `sim.AnObserverThatReturnsOnANewerDiskHasTheLossFlagged` now passes with each of 24 seeds.
