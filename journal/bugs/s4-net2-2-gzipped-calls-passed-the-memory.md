# Gzipped gRPC calls took a node past its memory

**Fixed.**

**Found by** a tester, on real processes: 3,200 unary calls at a time, each with 60,000 equal bytes, took a node of 256 MiB to between 292 and 553 MiB.

**Cause.** A call was charged by its bytes on the wire, and any number could be inflated at once. gRPC also compressed each reply, with a compressor of about 1 MiB that nothing counted.

**Fix.** A gzipped message of over 4 KiB is charged twice its size once it is inflated. Only as many are inflated at once as the machine has cores, and replies aren't compressed.
The case then peaked at 109 to 123 MiB, where the old code took 248 to 303 on the same cores.

We first charged each gzipped call as the largest while it was read. That refused some small calls of only 200 callers. The charge after inflating, with no turns, left peaks of about 200 MiB.

**Cost.** Replies to gzipped calls are larger on the wire. In the tester's flood about 22,000 calls were stored where 30,000 had been. A message that is large even when compressed is charged for both of its sizes.

**Tests.** `grpcapi.ALargeMessageCountsAgainstItsCallersMemory`, `grpcapi.MessagesAreInflatedInTurns` and `grpcapi.RepliesToGzippedRequestsAreNotCompressed`.
