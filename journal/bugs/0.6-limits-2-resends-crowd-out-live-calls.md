# The resends of forty proxies made most live calls fail

**Found by** the test of limits, on real processes.

**How it showed.** After an outage, 26% to 49% of live calls were `ok`, beside up to 32,000 resends a second.

**Cause.** Each proxy took 1,000 resends a second for granted, less four for each live failure. A proxy with 75 live calls a second never had enough failures to matter. Resends had a long timeout, and so never failed themselves.

**Fix.** [A pace that begins slowly and halves](../pacing-resends.md).

**Cost.** A backlog drains more slowly while over 1% of live calls fail for any reason.

**Tests.** `client.ManyBacklogsDrainWhileLiveCallsSucceed` and `client.ResendsKeepUpWithAFewSteadyFailures`.
