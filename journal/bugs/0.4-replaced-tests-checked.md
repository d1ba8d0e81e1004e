# Tests that others replaced

Each was checked by someone who wrote neither it nor its change. We compared it with its history, and took its guard out of the product where that is said. None needed mending.

| test | as strict? |
| --- | --- |
| `rollout.AGiversWindowFollowsItsTaker` | Yes: only its name changed. It fails if the window never widens, or never narrows. Neither version calls `window`, so it passes if that ignores the widening |
| `rollout.AGiverIsLevelOnceLittleIsLeftOrItCannotGain` | Yes. The case that it lost, six times the rate within 65 s, is back with those numbers as `AGiverThatFallsFarBehindDoesNotFinishItsRound`. Both fail if a round's pace isn't judged |
| `consume.ARemadeTopicIsNoticedAfterItsGroupHasExpired` | It asks more than `KnownBugARemadeTopicPassesOnceItsGroupHasExpired`: the exit code and message, twice, and no false alarm. But it first waits until the map has the topic's id. So we ran the former scene, which doesn't wait, and the consumer stopped in four runs of four. By our reading, one that ends within 250 ms of noting the id leaves no copy |
| `sim.ACopiedRecordOfSweepsDoesNotVouchForAFormerLog` | Yes, together with `ACopiedRecordOfSweepsDoesNotVouchForFormerViews`. The first fails if kept logs count as clean. Only the second fails if the peer's record is installed regardless, which the original guarded |
| `sim.ANewerDiskThatTurnsUpAfterALateLossGetsItsSeat` | Yes. It was an expected failure while its first fix was undone, and has its first scene, seed and limit again. It waits for the one node, not all, but the check at every such test's end needs them all whole |
| `node.OnStarvedCoresAnImportCreepsUpUntilCallersAreHeldBack` | **No.** The expected failure that it replaced [is back](0.4-press-2-import-still-fails-requests.md) |
| The tests of a kept log's translation | Stricter than `ADivergedLogWithOtherFieldsIsKeptUnread`: they check each event's labels in six combinations |
| `sim.ANewerDiskHandsItsEventsBackThoughNoLossIsOnRecord` | Yes. It compares the same totals, and now asks for a flag too |
| `sim.StarvedReplicasLetALeaderCatchUp` | **No.** Averaging 16 seeds in place of 8 hid a regression from 2.60 to 3.09 s. That is fixed, and the test is as it was |
| `AnAttackShowsAndKillingANodeChangesNoAnswer` | Yes. Only a phrase changed |
| `growth.AProxyFollowsAClusterThatGoesBackAndIssuesItsVersionsAgain` | Yes. It has the same steps, in helpers |
