# The rollback's hook passed if one pod was pending

**Found** by the test of the operator's tools, with processes for pods. Going back from six nodes to three while the fourth had no address deleted the other two with their shard.

**Cause.** [The hook](0.4-operator-1-helm-rollback-takes-a-shard-down.md) took one missing name for proof that no further pod exists.

**Fix.** It passes only if none of the next 32 names exists, and the cluster lists no such member or can't say. The map alone wouldn't do: a revision without a token can't read it, and the first pod may be down.

The removal was then refused, since the shard couldn't spare the fifth node while the fourth was down. That was safe, but blocked the very rollback that would mend the release.
Nodes that leave together now need only that each shard can spare one of them. The planner already checks every move, so the seat of the one that is down goes first.

**Left.** If every added pod is pending and the map can't be read, the hook passes. That stops no running node. None of this has run under Kubernetes.

**Tests.** `velocity.ARollbackFindsItsNodesThoughPodsArePending` and `control.NodesLeaveTogetherThoughOneOfThemIsDown` fail without their fixes. The script gets 20 of 20 cards.
