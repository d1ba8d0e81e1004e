# gRPC streams of large events take a node past its `--memory`

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of guards, in release 0.6.

**How it showed.** Eight streams of events with 60 labels of 1,024 bytes took a node of 256 MiB to between 444 and 461. Unary calls were refused at the quota.

**Cause.** A stream pays about 2 KiB for each slot, whatever the message in it takes. A unary call pays twice its size.

**Left to try.** Charge a stream's message as `chargeLarge` does, and stall the stream when that fails.

**Test.** `grpcapi.KnownBugAStreamIsNotChargedForTheSizeOfItsEvents`, which is expected to fail.
