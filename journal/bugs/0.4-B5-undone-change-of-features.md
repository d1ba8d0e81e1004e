# `accept-risk all` undid a change that an intact shard had

**Found by** the list of known bugs, and shown on six real nodes. The control shard's survivor had missed a new field, and the other shard's nodes were still down. Once they were back, the field was unknown.

**Cause.** The control shard goes on from the latest map among running nodes, and the result outranks all others.

**Fix.** `all` leaves out the control shard until a majority of every shard runs, and has no later map than a control seat. The cluster couldn't answer before that anyway. Naming `control` still goes on at once.
[The options, and what is left](../what-an-accepted-risk-undoes.md).

**Cost.** An operator may have to repeat the command.

**Test.** `growth.AcceptingAllRisksKeepsAChangeThatAnAbsentShardHas` failed before.

**Fields of events that come back.** A kept log's events lost the fields of an undone change, and those of its new types were dropped, though a disk had them.
Its node now has those names declared again, and the rows are translated. `sim.AKeptLogsEventsKeepTheFieldsThatAnAcceptedRiskUndid` failed before.

**Left.** The features stay undone, and a shard that kept its log still hides those fields. Showing them again would change what rows mean after some replicas have counted them,
so it takes a recount of the shard. `sim.KnownBugAnAcceptedRiskUndoesAChangeOfFeatures` shows the first.

**Taking the features up again** was weighed, and not built. An operator who has seen the former features return may want them, and then has nothing to change.
So "nothing has changed since" can't tell that from neglect, and a disk that returned weeks later would drop features that callers use. Left to try is to record every `features apply`, even one without a change, and to take up only added features.
