# The resends of forty proxies made most live calls fail

**Found by** the test of limits, on real processes.

**How it showed.** After an outage, 26% to 49% of live calls were `ok`, beside up to 32,000 resends a second.

**Cause.** Each proxy took 1,000 resends a second for granted, less four for each live failure. A proxy with 75 live calls a second never had enough failures to matter. Resends had a long timeout, and so never failed themselves.

**Fix.** [A pace that begins slowly and halves](../pacing-resends.md).

**After the fix,** the script saw 94% to 100% of live calls `ok`, on 32 cores with a load average near 60. At a load near 150 it still reported the bug. We haven't run it on a quiet machine.

**Cost.** A backlog drains more slowly while over 1% of live calls fail for any reason.

**Tests.** `client.ManyBacklogsDrainWhileLiveCallsSucceed` and `client.ResendsKeepUpWithAFewSteadyFailures`.
