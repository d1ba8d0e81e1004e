# A pair on two releases keeps a closed gap through a switch

**Found by** the test of 0.5's fixes to backups, on real processes. **It was left open.** No value is wrong.

**How it shows.** One region runs 0.4. A window is lengthened, its gap is closed on the active cluster, and the regions switch. The feature is then `unavailable`, also once both are upgraded, until its history is completed again.
If both are upgraded before the switch, the standby closes the gap within seconds. That was run once in each direction.

**Cause.** A standby of 0.4 closes only what it is told to, and telling it [gave a wrong answer](0.4-standby-2-closed-gaps-unflags-a-third-region-on-0.4.md). A backup of 0.4 never reads its log again, so an upgraded standby may really lack what that has pruned. So the flag is right at the switch. It becomes needless at the upgrade, but only a standby lowers gaps.

| option | why not |
| --- | --- |
| Trust a backup of 0.4 up to where its gap was closed | `accept-loss` closes a gap over old events that the source still counts, and its backup has pruned. The standby would be low and `ok` |
| Let the former source keep its own gaps, and switch back | The maps show that it takes the gap from its successor's lasting ones. That looks just like the gap of an import after the promotion |
| Let the active cluster lower its gaps to its standby's | It would take an `accept-loss` on the standby for its own, [a bug that was fixed](0.4-pairs-4-standbys-accept-loss-unflags-the-active.md). It would also load the whole backup again under live traffic, since 0.4's positions aren't trusted |

We built the first option, for gaps that end after the pruned events and after every known loss. It passed the script, but [gave a wrong answer](0.4-snap-4-standby-vouches-for-what-0.4-pruned.md), and was taken out. The others were judged by reading.

**Left to try.** The last option, limited to the gaps that a cluster had when it was promoted. The upgraded side would have to record those, at its demotion or at its promotion.

**Test.** `backup.KnownBugAGapThatAMixedPairKeptThroughASwitchClosesOnceBothAreUpgraded`.

**Since then** its test is gone, as no release that is still supported runs beside 0.4.
