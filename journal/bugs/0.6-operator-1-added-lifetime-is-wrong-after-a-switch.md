# A lifetime that was added later was wrong after a switch

**Found by** the test of the operator's tools, on real processes whose clocks leapt.

**How it showed.** A young cluster had imported a payment of 55 days ago. Ten days later it added a lifetime `max`, which was 900. Its backup and its standby both read `ok` 5 with the same `since`.

**Cause.** A log expires events by when they were logged, and a backup and a restore go by the events' own times. So the backup had dropped the payment, and the standby had left it out. Neither took a new lifetime for a reason to fetch it again.

**Fix.** A backup reads the logs again if it has dropped rounds that they still have, and vouches for nothing that it has let go without a proof. A cluster that gets a new lifetime feature restores its old events again.

**Cost.** One more reading of the logs, if old events were imported within a retention before the first lifetime feature.

**Test.** `backup.ANewLifetimeHasCopiesTakeTheOldEventsThatTheLogStillHas` fails on 0.6. The find's script needed a `since` of 1970, so it was staged again with an import that moves `since` back. That shows both wrong values on 0.6, and neither now.
