# s1-clients-2: adding a caller brought a revoked token back

**Found by** a tester, who followed docs/security.md to the letter.

**Cause.** The manual revoked a token on the nodes, and added callers in the authority's folder, whose `tokens` still had the line and was then copied over the nodes'.

**First attempt.** Only the procedure changed: every change is made beside `ca.key`. The former steps, and any stale copy of the file, still brought the token back.

**Fix.** A node keeps the digest and name of every token that it has accepted in its data folder, as `token-history`. One that leaves the file, even while the node is down, stays revoked when the same line returns. The script's token now gets 401 from all three nodes.

**Cost.** A node can't tell a revocation from a wrong file, or from one that is cut exactly between two lines: it sees the same files in the same order. So those too revoke the tokens that they lack, and the right file doesn't undo that.
The log names them, and renaming a line allows its token again, with no restart and no new token for the caller. A file that is empty or cut inside a line revokes nothing.
A copy in progress was [dealt with later](s2-second-2-renamed-token-came-back.md).

**What stays.** A node with a new or emptied folder accepts whatever its file lists. Keeping revocations in the cluster map would cover that, but would let one node's wrong file revoke tokens on all.

**Tests.** `server.ARevokedTokenStaysRevokedUntilItIsRenamed` failed before. It replaces a test that expected the token to come back, with a line in the log. `security.WhatANodeMakesOfTheTokensThatItFindsAtARestart` tests new code.
