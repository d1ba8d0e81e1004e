# Tests that others replaced

Each was checked by someone who wrote neither it nor its change. We compared it with its history, and took its guard out of the product where that is said. None needed mending.

| test | as strict? |
| --- | --- |
| `rollout.AGiversWindowFollowsItsTaker` | Yes: only its name changed. It fails if the window never widens, or never narrows. Neither version calls `window`, so it passes if that ignores the widening |
| `rollout.AGiverIsLevelOnceLittleIsLeftOrItCannotGain` | Yes. The case that it lost, six times the rate within 65 s, is back with those numbers as `AGiverThatFallsFarBehindDoesNotFinishItsRound`. Both fail if a round's pace isn't judged |
| `consume.ARemadeTopicIsNoticedAfterItsGroupHasExpired` | It asks more than `KnownBugARemadeTopicPassesOnceItsGroupHasExpired`: the exit code and message, twice, and no false alarm. But it first waits until the map has the topic's id. So we ran the former scene, which doesn't wait, and the consumer stopped in four runs of four. By our reading, one that ends within 250 ms of noting the id leaves no copy |
| `sim.ACopiedRecordOfSweepsDoesNotVouchForAFormerLog` | Yes, together with `ACopiedRecordOfSweepsDoesNotVouchForFormerViews`. The first fails if kept logs count as clean. Only the second fails if the peer's record is installed regardless, which the original guarded |
| `sim.ANewerDiskThatTurnsUpAfterALateLossGetsItsSeat` | Yes. It was an expected failure while its first fix was undone, and has its first scene, seed and limit again. It waits for the one node, not all, but the check at every such test's end needs them all whole |
