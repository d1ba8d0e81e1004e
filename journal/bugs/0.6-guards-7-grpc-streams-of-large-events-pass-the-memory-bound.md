# gRPC streams of large events take a node past its `--memory`

**Found by** the test of guards, in release 0.6.

**How it showed.** Eight streams of events with 60 labels of 1,024 bytes took a node of 256 MiB to between 444 and 461. Unary calls were refused at the quota.

**Cause.** A stream pays about 2 KiB for each slot, whatever the message in it takes. A unary call pays twice its size.

**Fix.** A stream has a credit of bytes in place of its slots. A request takes what a usual one does, and twice its bytes past 512. The credit grows from the spare quarter of the memory for requests, as the slots did.
A stream with nothing in flight may always start one request, since only a reply wakes it. That request is at most 64 KiB, beside the 192 KiB that each stream pays for.

**Cost.** Streams of large events have fewer in flight. A usual request takes no new lock or allocation.

**Test.** `grpcapi.AStreamsEventsOfAnySizeKeepToItsCallersMemory`.
