# A client went by a role that its token no longer had

**Found** by `pool.AClientFollowsItsTokensRole`, which failed once under the race detector. A token's role was lowered and raised again, and the client refused to record for good.

**Cause**, from the nodes' logs. Only one node had loaded the lower role, and its welcome was the client's last. A node checked a link's role only when a frame came, and the client now sent its reads elsewhere. So nothing made it dial again.

**Fix.** A node also checks each caller's link every 5 s. Having the client ask again instead would cost every read-only client a handshake each time.

**Cost.** Under TLS, one more goroutine for each link.

**Test.** `pool.AnIdleLinkEndsWhenItsTokensRoleChanges`.
