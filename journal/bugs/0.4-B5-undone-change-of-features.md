# `accept-risk all` undid a change that an intact shard had

**Found by** the list of known bugs, and shown on six real nodes. The control shard's survivor had missed a new field, and the other shard's nodes were still down. Once they were back, the field was unknown.

**Cause.** The control shard goes on from the latest map among running nodes, and the result outranks all others.

**Fix.** `all` leaves out the control shard until a majority of every shard runs, and has no later map than a control seat. The cluster couldn't answer before that anyway. Naming `control` still goes on at once.
[The options, and what is left](../what-an-accepted-risk-undoes.md).

**Cost.** An operator may have to repeat the command.

**Test.** `growth.AcceptingAllRisksKeepsAChangeThatAnAbsentShardHas` failed before.

**Fields of events that come back.** A kept log's events lost the fields of an undone change, and those of its new types were dropped, though a disk had them.
Its node now has those names declared again, and the rows are translated. `sim.AKeptLogsEventsKeepTheFieldsThatAnAcceptedRiskUndid` failed before.

## One disk that returns with the change

**Cause.** Its node took the cluster's later map, and forgot its own.

| option | outcome |
| --- | --- |
| Go back to the lost definitions | Not built. Their numbers may have been given out again |
| Apply them if nothing has changed since | Not built. An operator who wants the former features has nothing to change |
| Apply only the added features | Not built. A changed feature would go on answering by its former rule |
| **Date every `features apply`, and let the latest win** | Chosen |

**Fix.** The map's `applied` has the time and the definitions' version of the last file, even one that changed nothing. A node whose next map has an earlier one saves its definitions,
and offers them to the control shard. That applies them as any file, with a new backfill and gaps for new fields. It works after a return to older copies too.
A change that needs `--yes` isn't made again, since a disk that returned weeks later would drop features that callers use, or let events expire. The node logs a warning instead.

**Cost.** Applying an unchanged file makes a map. A change can come back long afterwards, and its features then wait as they would after any apply.

**Tests.** `sim.ADiskThatReturnsBringsBackTheLatestChangeOfFeatures` and `sim.TwoHistoriesEndWithTheFeaturesThatWereAppliedLast` failed before. `control.WhichUndoneChangesAreMadeAgain` has the exceptions.
On three real nodes, a changed feature, a new one and a new field came back with the right counts.
`sim.AnAbandonedMapDoesNotReturn` had demanded the bug, and now applies the former file first. The simulator's wait for a change of features includes one that is offered.

**Left.** A change stays undone if no disk with it returns, which [has no fix](../what-an-accepted-risk-undoes.md); `sim.KnownBugAnAcceptedRiskUndoesAChangeOfFeatures` shows that.
It also does if it needs `--yes`, or either map is from before `upgrade finish`, since 0.4 dates no file.
A shard that kept its log still hides the undone fields of its events. Showing them again would change what rows mean after some replicas have counted them, so it takes a recount of the shard.
