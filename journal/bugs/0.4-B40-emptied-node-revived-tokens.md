# B40: a revoked token worked again on an emptied node

**Found by** a reading of the manual, which admitted it.

**How it showed.** A node whose folder was emptied, and whose `tokens` was an older copy, accepted a token that its peers refused. An older copy of the folder did the same.

**Cause.** Each node knew only the revocations in its own folder.

**Fix.** Before it listens, a node asks the control shard's nodes for their histories, and goes on asking those that are silent. It revokes a token that more nodes have revoked than accept, its own folder included.

Revocations in the cluster map had been rejected, since one node's wrong file would lock callers out everywhere. The vote avoids that, and changes no stored format.

**What stays.** A node that reaches none of them goes by its file until it does. Nodes of 0.4 share nothing.

**Cost.** A start waits up to 2 s for a node that neither answers nor refuses. There is one more route, for admins and nodes.

**Tests.** `server.ARevokedTokenStaysRevokedOnAnEmptiedNode` failed before, on real processes. `security.ANodeTakesARevocationFromMostOfThoseThatKnowTheToken` tests the vote.
