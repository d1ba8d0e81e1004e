# No alert pages when every node is down

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of use in the field, in release 0.6.

**How it showed.** With all three nodes killed, only `VelocityNodeDown` fired. A page that was already firing ended two minutes into the outage.

**Cause.** Every rule with the severity `page` reads a metric that the nodes serve, and those series vanish with them.

**Left to try.** Add a page for a job with no node up.

**Test.** `deploy.KnownBugNoAlertPagesWhenEveryNodeIsDown`, which is expected to fail.
