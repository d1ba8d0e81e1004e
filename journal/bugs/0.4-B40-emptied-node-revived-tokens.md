# B40: a revoked token worked again on an emptied node

**Found by** a reading of the manual, which admitted it.

**How it showed.** A node whose folder was emptied, and whose `tokens` was an older copy, accepted a token that its peers refused. An older copy of the folder did the same.

**Cause.** Each node knew only the revocations in its own folder.

**Fix.** Before it listens, a node asks the control shard's nodes for their histories, and goes on asking those that are silent. It revokes a token that more nodes have revoked than accept, its own folder included.

Revocations in the cluster map had been rejected, since one node's wrong file would lock callers out everywhere. The vote avoids that, and changes no stored format.

**A node that reaches none of them** went by its file in 0.5. Now one without a history takes no token, but for `status` and `init`, until a seat answers with its own. It saves and shares no history meanwhile, or a restart or a second emptied node would trust that.
Waiting only for a history would stop a new cluster for good, and one that turns TLS on. So the wait also ends once a majority of the seats is known to have none. Callers are told to try again, not that their token is revoked.

**What stays.** An older copy of a folder has a history, and goes by that until a seat answers. A revoked admin token can read the status of a node that waits.

**Cost.** A start waits up to 2 s for a node that neither answers nor refuses. There is one more route, for admins and nodes.

**Tests.** `server.ARevokedTokenStaysRevokedOnAnEmptiedNode` and `server.AnEmptiedNodeThatReachesNoPeerTakesNoToken` failed before, on real processes. `security.ANodeTakesARevocationFromMostOfThoseThatKnowTheToken` tests the vote.
