# Probes hung on a frozen file system (K32)

**Found** in the list of known bugs. `/readyz`, gRPC's health service and `/metrics` gave no answer.

**Cause.** The loop submits the write-ahead log's writes itself, and that call waits while the file system is frozen. The probes asked the loop, and waited for good.

**Fix.** Readiness is false if the loop hasn't answered in 750 ms, which is when peers stop relying on a node. A scrape waits 3 s, and then has `velocity_ready 0` and all that doesn't come from the loop.
`/healthz` still passes, since a restart thaws nothing.

**Not taken.** Writing from a thread would keep the loop free, but costs [every write](../write-ahead-log.md) a handover. So the node's replicas still fall silent, and its other admin calls waited [until later](0.4-B30-frozen-file-system-hung-admin-calls.md).

**Test.** `server.ProbesAnswerWhileTheLoopIsHeldUp` blocks the loop itself. It hangs if the scrape has no limit.
On a real ext4 file system that was frozen under one of three nodes, `/readyz` gave 503 after 0.75 s and `/metrics` answered after 3 s. Both were as before within 3 s of the thaw.
