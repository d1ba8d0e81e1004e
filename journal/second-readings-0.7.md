# The second reading of 0.7's changed tests

A reader who wrote none of the changes went through every test, oracle, checker and planted flaw that was changed or deleted from `36e9d667` to `c97a861e`. [Earlier readings](second-readings.md) are apart.

## Put back or tightened

| test | what had happened | now |
| --- | --- | --- |
| `control.NoDirectChangeAltersTheMapThatItIsGiven` | It was deleted with the file that tested 0.5's routes, though its rule still holds | Restored unchanged, and passes |
| the counters' oracle, `remainders` | For an id with over four copies, any copy could date the event once any was forgotten. In 0.6 an earlier one had to be forgotten | That condition is back. The package passes, and so do 400 more seeds from 700,000 of `counters.EveryReadAgreesWithARecountWhateverThePathsAreDoing` |
| `link.OnlyARefusalLengthensThePauseBetweenDialsToSeconds` | A client's longer pause is a fix. But the test allowed 800 ms where the code gives at most 600, and no longer held a node to 100 ms | 600 ms, and 100 ms for a node |

A file of rejected rows, which a test had once written into `internal/testing/roundtrip`, had been committed. It is deleted.

## Looser, and the strict form fails

Both are the cost of [late copies in lifetimes](late-copies-in-lifetimes.md), which keep former winners. They bound rows, and not values.

- `counters.ALifetimeOutlastsTheLogAndIsCountedAfreshFromWhatIsCarried` allowed 3 rows for each feature and key. With that bound seed 5 fails, with 64 rows for 3 keys. It now adds 2 for each differing copy of an id that is still logged, so its allowance grows with what the log keeps. It wouldn't notice a log that kept every corrected event. Only `counters.ACardThatAlwaysTipsKeepsFewRows` would, in its one scene. `ALifetimeWhoseKeysHaveMovedKeepsOnlyTheCorrectionsFromThen` went for the same reason.
- `sim.ALifetimeOutlastsTheLogsAndFollowsItsKeys` allowed 6, 12 and 6 old rows. It allows 8, 16 and 12, which is exactly what is kept. The corrected payment's two copies explain the first two. We didn't find why the third has doubled. It stays at 12 for 15 more days.

## Looser for a sound reason

| test | why |
| --- | --- |
| the counters' oracle lets a corrected lifetime extreme be flagged | The right value may have expired. The oracle allows the flag only while the mistaken amount reaches the right figure |
| the counters' oracle takes the value from any later copy of an id with over four, if some are forgotten | The winner no longer has to be the earliest, and the id files list only the copies that decided. We tried no tighter form |
| `compat.ArchivedRules`, for the `since` of 0.6's archives | That release could overstate it. The values are checked as before |
| `load/check`, `leastOwn` | Only a copy that counts brings an event in from before the window. A new test holds both sides |
| `roundtrip`'s `importTraffic` | Colliding ids are now reported. Every row must still load, and none be incomplete |
| the libraries' case of a wrong clock has `sends=1`, and an unsent event has a time | The server judges stamps now. The event is still refused and uncounted |
| the libraries' hedge may have 1,002 ms | uvloop's timers fire early |
| `compat.EarlierManualsCommandsRun` skips `curl` with `https://` | Those lines are new in 0.6's manual, and need the reader's own cluster |
| `importer.AKnownBooleanIsReadInParquetUnlessItIsAnExport` ignores `export_note` | Its row has no note, which is now refused |
| `sim.LimitAFieldIsLostWithEveryCopyOfItsName` also loses the map | Its old scene is fixed, and is a passing test |

## As strict, or stricter

- The new ranking of revisions in the oracles of the counters, the backtest, the simulator and the fault test. The counters' oracle still tries 0.6's ranking in 3 seeds of 17.
- The clients' tests of clocks and resends. They shift a clock where they used to fake a reading, and want an exact count of stored events.
- The tests of a full port, of a consumer whose cluster goes back, of imports that report corrections, and of earlier commands that are refused.
- An erasure on a demoted region must now fail, in `admin` and in `cmd/velocity`.
- `pool.ABatchEndsThoughItsLaneHasClosedSinceItWasTaken` waits for a refusal that is now on another goroutine.
- The tests of seams, which build 0.6's spliced log themselves, and the backup's tests of a hole from cluster version 2.
- All 25 new or refitted flaws were planted, and each was caught. Two are now caught by a scripted scene, and not by the seeded test: `lifetime-hider-expires` and `lifetime-trusts-live-amount`.

## Rightly gone with their code

- **Running beside 0.5:** the legacy routes and messages, the tests that something waits for cluster version 3, `compat.TheLastReleasePassesOverNoConditionAndNoHash`, the tests of callers that don't know `place_by`, and their flaws. The refusal of an export by 0.3 is now a case of `admin.ACallerMustSpeakTheActiveVersionUnlessItsRouteIsPublic`.
- **Copying from two peers:** the scenarios of a shared copy, two tests of splicing, and their flaws. `sim.ACopyTakesNoDamagedFile` still covers a damaged lender.
- **The pool's readings of nodes' clocks:** three tests.

## New tests

We found none that asserts nothing. These use the real clock, and passed each repeat on four cores of a crowded machine:

| test | what depends on time | repeats |
| --- | --- | --- |
| `httpapi.APipelinedStampIsAllowedItsWaitBehindOthers`, `httpapi.AStampIsJudgedByItsAge` | A stall of a second between a stamp and its request would fail them | 20 |
| `client.NodesTakeNoStampOfAWrongClockNorItsResend`, `client.NoFailureHandsOutAStampWhileTheClockIsInDoubt` | The same tolerance | 8 |
| `admin.AnErasureFollowsAStepOfTheClocks` | Its goroutine must step the clocks before the erasure ends | 10 |
| `admin.ErasuresThatAreUnderWayTogetherShareTheirPolls` | Its bound grows with the time taken, so a slow machine only weakens it | 10 |
| `server.AFullNodeAnswersProbesAndTellsCallersWhy` | A connection that idles for a second inside `fill` may be evicted | 5 |

Three more were only read. The libraries' case "A stalled address gets one dial at a time" allows 11 dials, and a library adds one each second, so a long stall could fail it. Their case of a burst waits 11 s.
In `kafka.NoRecordIsSteppedOverWithoutAWord` a seed doesn't fix the order of goroutines, so a failure may not repeat.

## The last changes

Another reader checked the [three mends](proving-since.md#seven-fresh-seeds) of the seeded test of lifetimes in two regions. It accepted the played judge, and narrowed the excuse at `accept-loss` to one feature.
It rejected the excuse for `correcting`, which hid [a wrong value](bugs/0.6-last-1-returning-region-lifts-a-corrected-maximums-flag.md). We took its stricter forms of both. It also read the tests of steady erasures, and accepted them.

## The fixes of the bugs that 0.6 left

A third reader, who wrote none of them, went through every changed, deleted and new test from `97534be7` to `df92eef7`. None hides a bug that we could find.

### Tightened

The simulator's audit had begun to audit the first replica again if a later one was further on and had another digest. Its reason is sound, since a carried copy changes a lifetime's digest.
But it did so in every run, and never looked at whether that second audit matched the log. It now does so only with lifetime features, and checks both audits.

### Looser for a sound reason

| test | why |
| --- | --- |
| `sim.RuleALostMapThatArrivesBetweenAResumeAndItsEpochIsFlagged` goes on if no node is ready | One case of 36 gets there. The fork cuts a node off while the control shard resumes, and a resume needs all its seats. The other two go on serving their data shard, and their status names both the fork and `accept-risk`, which are the runbook's steps. No value may be `ok`, as before |
| `server.ANodeOutlivesALostMapThatReachesOnlyItsCoordinators` waits for `stale` | Values are unavailable until the shards have the new definitions. Any `ok` meanwhile fails it |
| `sim.ALifetimeThatIsAddedLaterCountsNoCopyThatHadLost` waits for quiet logs before its audit | Replicas at different entries can't be compared. Its values are checked without that wait |
| `sim.AnArrivalOnAShardThatIsAboutToRetireIsKept` wants no extra row | A shard no longer logs a stamp that it has. The test now wants the exact set of arrivals, where it used to count them |
| `backup.TheLogsAreReadAgainAfterAnAcceptedRisk` deletes the parts first | A round adds only what the backup lacks. `backup.ABackupHasEachEventOnceWhateverItsClusterGoesThrough` holds the other side |
| the flaw `returning-key-arrives` is caught by a test of the routing alone | Only 0.6 relies on its rule now. No simulated cluster shows it any more |
| `sim.RuleAPeerThatGivesNoValuesHasItsKeysTakenOn` has only callers that reach every node | The others now get keys taken on anyway, which hid its flaw |
| `sim.AShardResumesWithoutAFormerHolderThatNoReplicaReliesOn` drains that holder of four nodes | It is the only observer, and the manual says that a resume waits for one. Its limit is unchanged |
| `sim.ALongListFlagsNoOtherKeyWhileReplicasSearchSlowly` doesn't want the list logged while both followers are held | That wait is the fix. The test was shortened from a minute to 15 s, and passes with a minute too. A leader gives up waiting after ten minutes, which no test reaches |
| `sim.KnownBugCallsAreRefusedLongAfterAllClocksAreSetRight` doesn't want ready nodes | They now say that they aren't, and another test requires it |
| the counters' harness takes from the store how far an amendment came | The oracle would notice a claim that is too high, since reads would then lack their flags |
| the backup's played regions finish an upgrade when a restore tells them to | The refusal is new, and has its own test. So the seeded pairs no longer have a standby at version 3 load its source's tagged copies |
| the backup's played backfill asks `Group.Backfills` | It then shares that rule with the product, but the simulator's test of later lifetimes has its own oracle |
| `schedule.PowerCutsAndOperatorsChangesKeepEveryPromise` tries three times to retire shard 0 | Only the choice of shard is tried again. Every promise is checked throughout |
| `link.FuzzAccept`, `server.PeersDigestOnlyMembersThatTheLastReleaseKeeps` | The first had named a version that is no longer spoken. The second exempts a member that is set only from version 4 |

### As strict, or stricter

- The two tests of limits on left keys went with those limits. One scene still runs at version 3 and catches its flaw, and the other allows 100 ms in place of 1 s.
- `grpcapi.ACancelledCallIsChargedUntilItsWorkIsDone` looks at the quota itself. We made a call, and then a stream, give up its charge early, and it failed five times of five for each.
- The counters' audits beside erasures, the simulator's 45 s for `accept-loss`, its long lists in gentle runs, its new bound on repeated rows, and the fault test's excuse for `correcting`.
- Each deleted test of a known bug has a successor. But that of `counters.KnownBugAnEventCostsMoreOnceItHasBeenLoadedManyTimes` shows only that the copies aren't logged. With lifetime features they still are, and no test now shows what those cost to count.

Every planted flaw applies, and names a test that exists. We didn't plant them.

### New tests

None asserts nothing. These use the real clock, and passed every repeat on three cores of a crowded machine:

| tests | repeats | and with the race detector |
| --- | --- | --- |
| the three of `deploy/prometheus` | 16 | |
| the five new ones of `server` that use sockets or processes | 5 | 8 |
| the batch in parts, and the trickle, in `httpapi` | 40 | 8 |
| the stream's credit, and the cancelled call, in `grpcapi` | 20 | 8 |
| the two changed ones of `compat` | 2 | |

The alerts' tests take one reading of a gauge to last for 25 minutes, so a replica that a stall has set aside at that moment would fail them.

`.ci/fuzz` drew new inputs in each run, and our first run of it failed. `writelog.FuzzRecord` appended each write again without its cluster's mark, which a log without a label refuses. Its two seeds were refused for the same reason, so they had checked nothing. Its logs now have labels, and it passes 30,000 inputs.
The other 29 older targets passed 20,000 each. The script now starts from a fixed seed.

Two later changes had no second reader. The counters' seeded world now audits more often, so `counters.AWithdrawalDatesTheRecordsOfTheCopyThatItBeats` no longer caught its flaw, and it now also runs its seeds in the former way.
And two runs of `sim.Seeds` [became an expected failure](bugs/0.6-seeds-4-two-runs-repeat-too-many-rows.md).

## The last landing

A fourth reader, who wrote none of them, read those two changes, and every test that was changed or deleted from `c0a09d4e` to `e3b71bad`. None hides a bug that we could find.

### The two earlier changes

- **`auditsAtRest`** only adds a run. Both seeds also run with the frequent audits, and no other test sets it.
- **The two exempted runs** loosened nothing else. Repeats are checked last, and their test allowed no other failure. But it put no bound on those repeats, and it rested on two seeds' draws. Those had shifted, so it failed. Both runs are back in `sim.Seeds`, and [the sieve shows the bug](bugs/0.6-seeds-4-two-runs-repeat-too-many-rows.md).

### Changed tests

We ran the first three of the former known bugs below, unchanged, on the new code.

| test | reading |
| --- | --- |
| `counters.KnownBugEarlierRetriesUseUpAnExtremesRanking` | It still passes, and so seems to show its bug. But its `max` is now right and unflagged. It took any flag for that of the `max`, and its `last_seen` has really lost three times. The new test looks at the `max` alone |
| `counters.KnownBugAFoldKeepsEveryCorrectionOfAnExtremeInMemory` | It no longer shows. Its successor allows a quarter of the memory, and counts what is off the heap too |
| `sim.KnownBugADrainMovesASeatToADiskWithoutRoomForIt` | It no longer shows, and has two stricter successors |
| the counters' oracle, `remainders` | The old one was wrong. The manual says that a reply goes by the copy that counts, and by a later one once that is forgotten. A copy that isn't stored can't outrank one that is remembered. The new form allows one figure for each remainder, as the old one did |
| the counters' oracle, for retries in one bucket | Stricter |
| `counters.KnownBugARegionsCopyLiftsTheFlagOfAMaximumThatWasCarriedBeforeTheUpgrade` | Its former scene is an ordinary test now, and it has the two that are left |
| `counters.AnAmendmentSparesTheProvisionalRunsThatItDoesNotConcern` | Split in two, with the same bound and values |
| the backup's `isCorrecting` | It sees one more source of a flag, a row that counts only for the bound. That row must reach the forgotten amount, like the others |
| the backup's played backfill, and `expectNoLoser` | The first now shares `MayBeOrphan` with the product, so a mistake in that rule is left to `expectNoLoser` and to the simulator's own oracle. The second passes over only the amount that an import adds |
| `admin.AReplacementIsRefusedOnlyIfItSurelyLacksRoom`, deleted | `control`'s tests keep its exact edge, a repeated command and an unknown disk. We found no successor to its cases of a kept log and of another zone |
| `importer.AnExportKeepsAnOrphanOutOfOnlyTheLifetimeThatWasAddedLater`, deleted | Its fix [was undone](bugs/0.6-again-1-tagged-revisions-leave-a-backtests-windows.md). Its scene is now a case of an expected failure, and the known issues say so |
| `httpapi.ABatchWhosePartsFailKeepsToTheDefaultTimeout`, deleted | Its fix was undone too. The bug has an expected failure and a row in the known issues |
| `backtest.ACarriedCopyHidesNoOtherEventOfItsInstant` | It has its former scene, and one more |
| the tests of the slow seat, the seats' limit, `overrun`, the archives' numbers and four flaws | They follow the code, and have the same bounds. The simulator's own view of health knows no disk's room, so only `sim.ASeatMovesOnlyToADiskWithRoomForIt` and the controller's model wait for room |

### Fixes that were taken out

| what we took out | what failed |
| --- | --- |
| A restore's refusal of rows that need tags, and its search for orphans before the finish | `backup.ARestoredCaptureRaisesNoLaterLifetimeMaximum` and the seeded test, for each |
| The exception for a standby that has missed nothing | `backup.AStandbyThatHasMissedNothingFollowsWhileItsUpgradeIsUnfinished` |
| That exception's check that it has missed nothing | **None of those,** though a standby then counts a loser. `backup.AStandbyThatHasMissedThePaymentMustFinishItsUpgradeFirst` is new, and fails |
| An import's refusal | `importer.ACaptureThatRelease06CarriedIsImportedOnlyAsABound` |
| The check of standbys, and the forecast of flags | Each one's own test |
| The call of both by `upgrade finish` | **No test had the command refuse.** `velocity.AFinishIsRefusedUntilTheStandbyHasFinished` and `velocity.AFinishThatWouldFlagFeaturesNeedsAYes` are new, and fail |
| The wait for erasures in a restore, a promotion and an import | Each one's own test |
| The commands' question whether those are in effect | **No test asked it.** A new one does, and fails |

No test notices if one of those three commands passes no check at all. We wrote one on real processes, and dropped it: on so small a log, even 5,000 erasures were in effect by the next request.
