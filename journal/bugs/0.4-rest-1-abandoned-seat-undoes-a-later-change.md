# A control seat that was given up undid a later change

**Found by** the test of the latest fixes. It is a regression from [asking seats side by side](0.4-slow-2-one-hung-disk-delays-every-change.md).

**How it showed.** The first seat's syncs hung, and its port dropped packets. Two `features apply` ran one after the other, and both succeeded. When the seat recovered, the cluster went back to the first file.

**Cause.** An attempt built its change anew on any later map, and only a closed connection stopped it. That news was late.

**Fix.** There are two rules.

1. The node that asks the seats sends a ticket and its map's version. Before a seat builds on a later map, it asks that node whether it still waits. So an attempt builds only on maps from before its command ended, and only one proposal wins a version.
   That covers features, shards, nodes, erasures and `upgrade finish`, also if the request itself arrives late.
2. No call of `ChangeMap` proposes again once it has proposed its change and seen it in force. That also holds for roles, and for an asker of 0.4, which have no ticket and ask one node at a time.

**Weighed, and not built.** A time limit doesn't stop a request that arrives late. Never building on a later map would starve a drain while the controller makes maps. A digest of the settings misses a drain that was undone.

**Cost.** One more call between nodes for each later map. If the seat can't reach the asker then, it fails and the next is asked. A seat of 0.4 ignores the ticket, so nothing waits for `upgrade finish`.

**What stays.** A command that still waited could make its change twice, which [has its own fix](0.4-tickets-1-waiting-change-is-made-twice.md).
By the code, an attempt without a ticket, or on a seat of 0.4, can still land late if it never saw its change in force. We didn't stage that.

**Tests.** `admin.AnAbandonedSeatDoesNotUndoALaterChange` failed before. `admin.AChangeThatWasMadeIsNotProposedAgain` holds the second rule, which [tickets now keep](../one-client.md). The real scene failed 3 times of 4 before, and 0 of 4 after.
