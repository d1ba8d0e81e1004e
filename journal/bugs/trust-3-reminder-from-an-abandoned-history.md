# trust-3: a returning node stopped a shard whose risk had been accepted

**Found by** a tester of [the reminders](K1-older-disks-after-a-reboot.md), on real processes. It was a regression, and never released.

**Cause.** We had argued that a disk's saved index never falls. After an accepted risk it has fallen, with the operator's consent, and an older disk that nobody knew to be older keeps its tag.
The absent node reminded both of the abandoned history, and they marked themselves lost while they served.

**Fix.** A replica heeds no peer that has missed its latest incarnation. That alone isn't enough: once the peer has rebuilt it knows the incarnation, and still has the old index in memory. So it forgets that index when the disk's incarnation rises.

**Why the seeds missed it.** `risks` loses disks by emptying them, which changes the tag, and `older` has no operator.

**Test.** `sim.AReturningNodeDoesNotCondemnDisksWhoseRiskWasAccepted`.
