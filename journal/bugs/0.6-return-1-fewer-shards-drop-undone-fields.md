# A retiring shard dropped its undone fields, and whole events of an undone type

**Found by** the test of the fix that gives stored events their undone fields back.

**How it showed.** `accept-risk` undid a new field and a new event type. The cluster went from two shards to one, and the file was applied again. After `accept-loss`, the retired shard's cards were `ok` and 0, where 7 and 1 were due.

**Cause.** A retiring shard passes on its rows as the present definitions read them, so without what those don't declare. Its log, which had the rows and their names, is then deleted.
A kept log had the same mistake: it read its rows without the names that its shard had logged after an earlier risk.

**Fix.** In the first step of a move, a retiring shard asks the control shard to declare its undone names, and passes on nothing until they are. That step then begins again under the new version.
A kept log declares its undone names too, and translates such rows by them.

| option | outcome |
| --- | --- |
| Refuse to retire until the file is applied | Not built. The operator may not want that file any more, and removing nodes would then never end |
| Declare undone names with every accepted risk | Not built. A name keeps its kind for good, and most clusters never retire a shard meanwhile |
| Pass the rows and their names on as they are | Not built. It needs a new kind of offer, and the taker's log may have other names for the same versions |
| **Declare them when their only copy is about to go** | Chosen |

**Cost.** Those names stay declared, and count toward the 64 fields and types. A name that has since been declared as another kind, or that no longer fits, can't come back, with or without a move.

**Tests.** `sim.ARetiringShardPassesOnItsUndoneFieldsAndTypes`, `sim.AKeptLogHandsBackWhatAnEarlierRiskUndid`.
