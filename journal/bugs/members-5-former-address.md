# members-5: nodes that joined got a member's former address

**Found by** an earlier tester on real processes: one later fault was an outage.

**Cause.** `--peers` was laid over the map only in the view of the nodes that have that flag.

**Fix.** A node reports its own address from `--peers` when the map has another, and the control shard writes it in. Only a node's word about itself counts, so two nodes' flags can't make the map swing.

A tester of that fix (trust-1) emptied the node too. It then started from a peer's *view*, which had the new address under the old version, and so saw nothing to report. A starting node now gets the map as it was logged.

**Test.** `growth.AChangedAddressIsWrittenIntoTheMap`.
