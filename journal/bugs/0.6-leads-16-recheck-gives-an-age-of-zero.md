# In an outage, a request with an undeclared name had the age 0

**Found by** a test of the leads that earlier reading had left, on real processes.

**How it showed.** Ten seconds into an outage, its values were `unavailable` with `age_ms` 0.

**Cause.** The recheck took only the reason from its probe's answer.

**Fix.** It takes the age too.

**Cost.** None.

**Tests.** `client.ARecheckThatGetsNoAnswerGivesTheOutagesAge`.
