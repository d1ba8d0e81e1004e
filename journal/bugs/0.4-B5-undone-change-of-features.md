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
so it takes a recount of the shard. All values are [flagged](../what-an-accepted-risk-undoes.md#flagging-an-undone-change-of-features) then.

**Taking the features up again** was built, and undone. The map dated every `features apply`, even one without a change. A node that returned with a later one had it applied again, unless that needed `--yes`.
It passed 238 fresh seeds and four scenes on real nodes. But it [changed features against the operator's wish](0.4-redo-1-redone-change-overrules-a-rollback.md), which is worse than the bug: `features diff` shows an undone change, and applying the file mends it.
