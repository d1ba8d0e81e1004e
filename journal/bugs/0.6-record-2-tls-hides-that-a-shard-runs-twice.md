# With TLS, nodes that an accepted risk had left out never learned it

**Found by** the check of recorded histories. Three founders went back to snapshots and accepted the risk, while three later nodes were unreachable. When those returned, they went on serving their shard, `ok` and low, and passed `/readyz`. Without TLS they stopped at once.

**Cause.** A node stops when a peer tells it that it was removed. But a certificate whose name the map lacks has no role, so the peer refused it first, for an unknown token. The simulator has no TLS, so no seed could show it.

**Fix.** A dialer whose certificate has its own name, and whom the map lacks, gets a peer's refusal. It is still admitted to nothing.

**Test.** `server.ANodeThatTheMapLacksIsToldSoOverTLS`.
