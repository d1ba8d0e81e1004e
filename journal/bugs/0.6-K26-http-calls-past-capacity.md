# Past capacity, HTTP and gRPC calls got almost no answer in time (open for gRPC and small pools)

**Found by** the benchmark, and listed as a known issue.

**How it showed.** Three nodes of one core were offered three times their capacity over HTTPS, with a timeout of 10 ms. Often under 1% of the answers were `ok`.

**Cause.** Each refusal took a third of an answer's time, and freed its connection for another call. So the nodes did nothing but refuse.

**Fix.** A thread that can't keep up [lets its refusals trickle](../trickled-refusals.md), which slows HTTP/1.1 callers down. That entry has what was tried for gRPC.

**Cost.** Such a refusal can be half a second late, if its call's timeout is under a second. At first a longer one could be passed too.

**Tests.** `admission.AnOverrunThreadGoesOnServingAndRecovers`, `admission.AnOverrunThreadRefusesTheKindThatHasGrown`, `stream.ATrickleLetsABurstPassAndThenKeepsItsPace` and `httpapi.OnlyTheRefusalOfACallThatHadQueuedWaitsItsTurn`.
`admission.KnownBugAQueueOfAboutOneTimeoutGetsTooFewCallsRefused` shows the small pools, `admission.KnownBugCallersThatDoNotWaitForRepliesLeaveNoTimeToAnswer` gRPC, and `admission.KnownBugAnOverrunThreadRefusesCallsAfterTheirTimeout` the cost.
All three are models of one thread, with the real gate and trickle, and with costs that were measured.
