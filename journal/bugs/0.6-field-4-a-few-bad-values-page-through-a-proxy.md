# A few bad values paged the operator of a healthy cluster

**Found by** the test of use in the field, in release 0.6.

**How it showed.** One event in 200 went through a proxy with an invalid IP address, and `VelocityClientsFlagged` paged. The same events paged nobody when they were sent to a node.

**Cause.** A client counted a call as flagged for any reason, so the rule couldn't leave out the reasons that `VelocityFlaggedAnswers` does.

**Fix.** The client leaves those reasons out. Both now also leave out `invalid_window` and `overflow`, which a caller causes.

**The same mistake elsewhere.** We went through each alert for each way in:

| trouble | where its alert was wrong |
| --- | --- |
| Many bad values, or events without keys | Silent for Go clients and proxies, which now report both. Silent for consumers, which get `VelocityRecordsIncomplete` |
| Rejected events | It fired for the mistaken reads of Go clients and proxies |
| Events that aren't acknowledged | Over HTTP and gRPC only their flagged values fired, so events that ask for none were silent. `VelocityNotStoring` counts them |
| Slow requests | Silent for Go clients. The rule now also reads the replicas' times. No test covers that part |

**Format.** A client's report has two more numbers at its end. Release 0.6 ignores what follows its four, and missing ones read as zero, so this needs no new version of the link.

**Cost.** Each reply's warnings are looked at once more, and a sound reply has none. We didn't time that by itself.

**Test.** `prometheus.ACallersMistakesFireTheSameAlertsThroughEveryWayIn`.
