# A pair on two releases didn't follow a closed gap

**Found by** the test of regions. It came with [the rework of backups](../whole-backups.md), and is in no release.

**How it showed.** With either region upgraded and the other on 0.4, a new field's gap was closed on the active cluster. The standby stayed `unavailable`, and after a switch both were.

**Cause.** The manifest's `whole_from` replaced `closed_gaps`, and each release read only its own.

**Fix.** A round writes `closed_gaps` too. A round of 0.4 is read as if the features that it lists there had a `whole_from` of zero, so the standby closes them by the new rule, once it has the events.

The ends that 0.4 wrote weren't put back. Its standby closes a gap of its own if the source's ended later, which gave wrong answers. Each end is now 1, so it closes only a feature in whose window it has left out nothing.

**Cost.** Two cases keep their flag until the other region is upgraded, since nothing shows that the standby has the events: a standby of 0.4 that left out part of a window, and a backup of 0.4 that was pruned inside a retention which has grown since. Both follow from the code, and weren't run.

**Test.** `backup.AStandbyFollowsAGapThatTheLastReleaseClosed`. The find's script passes on real processes with either region upgraded.
