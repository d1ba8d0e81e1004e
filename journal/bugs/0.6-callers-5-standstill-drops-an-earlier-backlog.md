# A proxy whose machine stood still gave up its whole backlog

**Found by** a test of the changes to stamps, on real processes. Release 0.6 resent these events, and the wrong ones too. This is fixed only in part.

**How it showed.** The nodes were down, and a proxy kept 200 undated payments. Its machine stood still for 3 s, and its wall clock was then set right. It gave up all 200.

**Cause.** A resend's stamp is carried on by the monotonic clock, which stays 3 s short for good.

**Fix.** When a node takes a resend's stamp, it would have taken every earlier stamp of the same setting of the clock. The resender notes that moment. If such a stamp is refused later, it is sent again without being judged.
So a standstill while the backlog drains, or during an overload, loses at most the stamps made since the last stored resend.

**What is left, and why.** The test's own case remains. Take two histories, both with the nodes down throughout:

1. The proxy stamps an event, its machine stands still for 3 s, and its wall clock is set forward.
2. Its machine stands still for 3 s, it stamps an event, and its wall clock is set forward.

The process reads the same values from both clocks in both, and no node can have told it anything. The stamp is right in the first, and 3 s early in the second. Any rule that resends one resends the other, which is [the earlier bug](0.6-leads-8-frozen-proxy-resends-with-an-early-time.md).
Guessing by how long before the correction the stamp was made fails too, since time synchronisation may take a quarter of an hour to notice. We keep to storing no wrong time.

**Cost.** Each event that is saved is sent once more.

**Tests.** `client.AStandstillLosesNoStampThatANodeHasVouchedFor`, and `client.KnownBugAStandstillDuringAnOutageDropsTheKeptStamps` for what is left. That was first listed as a limit. It is an open bug, since release 0.6 kept these events, and the counts are `ok` without them.
