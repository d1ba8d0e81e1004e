# A few bad values can page the operator of a healthy cluster

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of use in the field, in release 0.6.

**How it showed.** One event in 200 went through a proxy with an invalid IP address, and `VelocityClientsFlagged` paged. The same events paged nobody when they were sent to a node.

**Cause.** A client counts a call as flagged for any reason, so the rule can't leave out the reasons that `VelocityFlaggedAnswers` does.

**Left to try.** Leave those reasons out of the client's total.

**Test.** `client.KnownBugABadValueCountsTowardsTheAlertOnFlaggedCalls`, which is expected to fail.
