# A removed node's key could flag or stop the cluster

**Found by** [checking the assumptions](../assumptions.md#keys-under-helm), by reading.

**How it showed.** With a removed node's certificate, a hello that claimed another history flagged every value. One that claimed another cluster silenced the node. One that claimed a later map was let in to send it, which is worse than we had thought.

**Cause.** Each of those is something that a node must believe of a peer which its map lacks, such as one that joined while it was down. So only the certificate was checked, and that outlives a removal.

**Fix.** The map already named the last removed nodes. A node now believes nothing from their certificates, ends their open links, and hangs up if one answers at a member's address. The map keeps 1,024 names in place of 64.

**Cost.** Under TLS, a removed node that returns with another history no longer flags the cluster's values. Nodes log its name, and `salvage` brings its events back. Without TLS it still flags them, since anyone can claim anything there.
A node that was down while a name was removed and joined again takes its map from another member.

**Left.** A node that has yet to hear of the removal still believes that key, and could pass on what it is told.

**Tests.** `server.ARemovedNodesKeyNeitherFlagsNorStopsTheCluster` and `server.ANodeHangsUpOnARemovedOneAtAMembersAddress`.
