# A pair on two releases didn't follow a closed gap

**Found by** the test of regions. It came with [the rework of backups](../whole-backups.md), and is in no release.

**How it showed.** With either region upgraded and the other on 0.4, a new field's gap was closed on the active cluster. The standby stayed `unavailable`, and after a switch both were.

**Cause.** The manifest's `whole_from` replaced `closed_gaps`, and each release read only its own.

**Fixed in part.** A round of 0.4 is read as if the features that it lists there had a `whole_from` of zero, so an upgraded standby closes them by the new rule, once it has the events.

Writing `closed_gaps` again, with each end as 1, was tried and taken out. [A standby of 0.4 then closed a real gap](0.4-standby-2-closed-gaps-unflags-a-third-region-on-0.4.md).

**[Open](0.4-standby-3-mixed-pair-keeps-a-longer-windows-gap.md).** A standby of 0.4 follows no closed gap of an upgraded source. An upgraded one follows none of a 0.4 backup that has pruned, as every aged one has. After a switch the flag stays, also once both are upgraded.

**Test.** `backup.AStandbyFollowsAGapThatTheLastReleaseClosed`.
