# What an accepted risk can still undo

**Problem.** Lost events are [flagged](flagging-a-loss.md), but `accept-risk` could also undo an erasure or a change of features, and run a shard twice. For each, we asked who could still know better.

| who knows | an erasure | a change of features | seats that have moved |
| --- | --- | --- | --- |
| a node that runs, and can be reached | its map is used | the same | the same |
| the same, but the resuming nodes have just started | [now waited for](bugs/0.4-accept-risk-cut-the-wait-for-observers.md) | the same | the same |
| a shard that is down | it gives the tombstones back | [now waited for](bugs/0.4-B5-undone-change-of-features.md) | the same, if the older map has that shard |
| one node that is down | [it now gives them back](bugs/0.4-B5-undone-erasure.md) | undone | not learned |
| nobody who is ever heard | undone | undone | the shard runs twice |

**The last row has no fix.** Take two histories with the same present disks. In one, nothing changed after those disks' last entry, and the absent nodes have burned. In the other, the absent nodes erased a card,
changed a feature or moved the shard, and are out of reach. The present nodes see the same in both, and in the first they must serve, since that is what the command is for.

The hidden side can't stop either. It has a majority of every seat that it knows, and sees only that three former members are silent. A lease from all members would stop a cluster whenever one node dies.
A lease from most nodes would help only if `accept-risk` needed most nodes too, and both sides count by different maps. Only an arbiter outside the cluster could tell.

## A change of features that returns later

| option | outcome |
| --- | --- |
| Have the control shard itself wait for every shard | Not built. Erasing and changes of nodes would then have no way on while one shard's machines are gone |
| **Have the command wait, unless `control` is named** | Chosen |
| Take up the lost definitions when they return | Not built. Field numbers may have been given out again by then, and events that were stored meanwhile lack the new fields |
| Apply them again as a new change, unless a file was applied since | Built, and [undone](bugs/0.4-redo-1-redone-change-overrules-a-rollback.md). No disk can tell that its file was the last |

Until the file is applied again, requests that name the lost fields are refused.

## Refusing where the command would guess

The last row stays without a fix, but the command can tell when it is in that row. A shard can run elsewhere only if a majority's worth of members are silent.

| option | outcome |
| --- | --- |
| Count only the shard's own silent seats | Not built. The seats may have moved, and the present map is the one that doesn't know |
| One flag, such as `--force` | Not built. It asks the operator to check nothing, and ends up in scripts |
| **Count all silent members, and ask for their names in `--stopped`** | Chosen. The refusal lists them. A cluster of three never needs it, since two must be running anyway |

On six real nodes whose three present seats were paused, the command used to resume the shard beside them. It now refuses (`growth.ARiskIsNotAcceptedWhileSilentNodesMayBeRunningTheShard`).
A false word still runs the shard twice, and so can members that joined after the present map.

## Flagging an undone change of features

If the control shard went on without a shard that was only down, the former features came back, and every value was `ok`.

| option | outcome |
| --- | --- |
| Flag after every risk on the control shard | Not built. With all shards heard nothing is undone, and each such outage would end in `accept-loss` |
| Flag if the command found a shard silent | Not built. The acceptance would have to carry that into the resume, and a resume from older copies has no command |
| **A shard whose log has abandoned features asks for a loss of all keys** | Chosen |

That misses nothing. A change is confirmed only once every shard has logged it, and after the resume nothing answers until every shard has logged the new definitions.
So either some shard still has the change and reports it first, or every shard has lost it, and each has flagged its own keys.

The loss has no age, since stored events hide the undone fields back to the change. `accept-loss` prints the features in force, and says to repeat erasures, because it is the last step before values are `ok` again.

**Cost.** Like any loss of all keys, it has the shards offer each other their logs' rows, though none was lost here. `accept-loss` waits for that pass.
