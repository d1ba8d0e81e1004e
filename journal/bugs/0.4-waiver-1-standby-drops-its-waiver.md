# A standby's `accept-loss` extended to later features

**Found by** the test of [the fix for accepted losses](0.4-daily-4-retirement-extends-an-accepted-loss.md). Release 0.4 has it too.

**How it showed.** The source lost 2 events of 5 by `accept-risk`, and the loss was accepted on its standby. After a switch, a new feature was `ok` with 3.

**Cause.** A standby lowers its waiver to its source's. The source had none, since its gap was still open. Plain expiry at the source was enough too.

**Fix.** The standby keeps its waiver as far as the source has the same gaps. Our first fix looked only at the gaps of risks and regions, and missed expiry.

**Test.** `backup.ALossThatAStandbyAcceptsHelpsNoLaterFeature` failed before.
