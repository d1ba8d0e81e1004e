# s1-clients-1: a Go client kept its token's first role

**Found by** a tester on real processes. With its token lowered to `client-read`, every event was `ErrUnknown` and 97% of reads were flagged. A raised token stayed read-only. 19 idle clients with a revoked one took each node from 1% to 23% of a core.

**Cause.** Only the first welcome's `may_write` was read, so the client went on writing, and nodes hung up on the links that also carried its reads. A refusal was redialled like any failure, every 20 to 100 ms.

**Fix.** Each welcome sets the role, and a node ends a link at any change of it, up or down. After a refusal a client's pause is half the outage so far, up to 5 s. Links between nodes keep their short pause.

**Cost.** A client takes up to 5 s to notice that a node accepts it again.

**Left as it was.** A revoked client's calls say `no_majority`, and not the node's reason.

**Tests.** `pool.AClientFollowsItsTokensRole`, `link.OnlyARefusalLengthensThePauseBetweenDials`. The script passes. The processor time wasn't measured again.
