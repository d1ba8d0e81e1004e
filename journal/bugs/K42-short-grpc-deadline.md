# K42: a short gRPC deadline gave an error in place of the flagged reply

**Found by** the list of known bugs.

**Cause.** Of a deadline of 5 ms, a tenth was kept for the reply. A timer alone can be a millisecond late.

**Fix.** gRPC keeps 2 ms more, or half of a shorter deadline. With a majority paused, 129 of 200 calls got `DEADLINE_EXCEEDED` at `fcd9a36`, and 1 of 200 now, on a shared machine.

**Cost.** The cluster gets 2.7 ms of those 5. A caller that is further than a millisecond away should set `timeout_ms`, since a node can't know the way back.

**Test.** `grpcapi.AShortDeadlineLeavesTimeForTheReply`.
