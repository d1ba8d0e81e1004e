# A seat of both histories never rejoined its majority

**Found by** the trial of [taking back lost joiners](0.4-twig-3-old-copies-still-cast-out-the-intact-majority.md), on real nodes.

**How it showed.** Three nodes resumed from snapshots while two later seats kept running. Once they met, the third seat waited for "the entries that it has missed" for good.

**Cause.** Its resume had given it an incarnation as high as any that the others knew, so it kept the seat. Only a replica without one is told that its log differs.

**Fix.** A holder gives up its seat when a majority of the map's seats serve another history.

**Test.** `sim.ASeatThatResumedWithoutItsRunningMajorityJoinsIt` failed before.
