# members-5: nodes that joined got a member's former address

**Found by** an earlier tester on real processes: one later fault was an outage.

**Cause.** `--peers` was laid over the map only in the view of the nodes that have that flag.

**Fix.** A node reports its own address from `--peers` when the map has another, and the control shard writes it in. Only a node's word about itself counts, so two nodes' flags can't make the map swing.

**Test.** `growth.AChangedAddressIsWrittenIntoTheMap`.
