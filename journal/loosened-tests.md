# Tests that had been loosened, or that failed now and then

**Problem.** A review of 0.6 listed fifteen tests that had been made looser to pass, or that failed without a known cause. The rule is to put the strict form back and fix the system, or to replace a wrong test with one as strict.
T1, T4, T9, T10, T12 and T15 went with their bugs, and aren't recorded here.

| row | outcome |
| --- | --- |
| T2, a dead caller | The strict form is back, beside the new one |
| T3, the fault test's excuses | That for `correcting` is narrowed. That for `erasing` stays |
| T5, replies to expired events | The test was wrong. [Its oracle](bugs/0.6-K4-reply-to-an-expired-event.md) now follows the manual's sentence exactly |
| T6, three tests that failed now and then | Two were wrong, and are replaced. The third shows an open bug |
| T7, joined frames | Measured, and left |
| T8, `explain --at` | Read, and left |
| T11, a drained observer | Back |
| T13, six stricter forms | Back, but for a bound on rows and a check that depended on the load |
| T14, a lost change of the map | Fixed |

## T2

`sim.ADeadCallersEventHoldsUpNoOtherWrites` has its fourth load again, on its old seed, and no write may fail. The test of twelve seeds stays too, since it catches the planted flaw on each.
Of 60 seeds one fails, with 161 writes. That fits [the open bug of small budgets](bugs/0.4-B35-dead-caller-on-small-nodes.md), but we didn't trace it. So about one change in forty that shifts the simulator's draws will fail the strict form.

## T3

One repeated id on a key used to excuse any `correcting` there. A list can run short only once three of its events have been taken back, and each further copy of an id takes back at most one.
The checker now wants three such copies on that key, sent before the reply. An exact repeat of a dated copy isn't one. `check.AValueIsCorrectingOnlyOnceThreeCopiesMayHaveBeenTakenBack` holds that.
It is still a bound, and doesn't ask whether those were the best three. Two real runs with power cuts had no `correcting` at all among 770,000 values.

The excuse for `erasing` on a `same` is what the manual says: a write that names the erased value in the compared field, and may be old. `check.ASameIsErasingOnlyForAReplayThatHasLostItsField` refuses the four cases next to it.

## T6

**`sim.AHandBackLogsOnlyWhatTheShardLacks`** failed 4 of 30 seeds. We printed every copy of each id that was logged again, and found two causes. Neither changes a count.

| seeds | cause |
| --- | --- |
| 19, 27 | One of the two logs had dropped the marks of a row's call. The test meant to prevent that with large files, which no longer does |
| 9, 24 | The id had five or six copies, and the id files list only the first few |

A row in doubt is logged by design, so "exactly one row" held only on a lucky seed. That test stays. `sim.AHandBackLogsARowAgainOnlyInDoubt` runs 30 seeds, and wants one lacking event and one of those reasons for every other row.
Our first rule was wrong: it forgot that id files leave out plain retries, and failed as soon as another change shifted the draws. The corrected one passed 120 seeds.

**`schedule.PowerCutsAndOperatorsChangesKeepEveryPromise/six_nodes`** removes a node of shard 0, and took for granted that this shard then retires. We tried 160 scenes on the controller's model, with each set of nodes down at the removal.
The other shard retired in 14, and in each of those the leaving node itself had been silent for 8 s. Its seat then moves first, and the shard is no longer the one to go. An outage of the other nodes alone never did it, which was the earlier guess.
That is sound, and a starved node after an outage can look so. We don't have the failed run's log, so this is a cause that we could show, and perhaps not the only one.
The test now lets the cluster grow again and removes another node, under new faults. It fails if three tries leave shard 0. Its first try is unchanged.

**`outranked3`** failed on seed 76000018, in a search of 150 that we stopped after 14 minutes of CPU. A `max` was `correcting` after two real corrections and one earlier retry in the same bucket. That is [the open bug](bugs/extremes-earlier-retries-use-up-a-ranking.md) again, so the check is right, and is unchanged.

## T7

| runs of six seeds with doors | frames through doors | that joined another |
| --- | --- | --- |
| three seats | 6,117 | 10% |
| six nodes, and changes of features | 3,481 | 9% |
| one shard | 2,920 | 16% |
| every door open with a gap of 10 ms, three shards | 8,811 | 18% |
| the same with 25 ms, one shard | 2,840 | 21% |

So a run with doors joins 50 to 100 frames, and a kind of 20 seeds fails if none does. Longer gaps only double the share, so we added no kind. We didn't make up the 31,000 seeds that the search lacked.

## T8

`sim.AReplyIsStatedUnlessAnotherCallMayHaveOverlappedIt` fails if a reply isn't stated between neighbours 12 s away, so the command can't pass by never stating one. No script shows a stated reply on real processes. We didn't run `stress-2`, which needs a quiet machine.

## T11

With four nodes, the former holder is the shard's only observer, and a resume now rightly waits for it. So the old form can't pass as it was.
`sim.AShardResumesWithoutAFormerHolderThatNoReplicaReliesOn` runs with five nodes, and with four of which that one is drained. The limit is 20 s for both, as it always was.

## T13

| test | what it has now |
| --- | --- |
| `sim.ABackfillWhoseOffersWaitLongEnds`, `sim.AFounderTakesBackItsOwnSeatBeforeItMoves` | Each replays its seed with keys left to peers, and with all kept |
| `sim.ALifetimeOutlastsTheLogsAndFollowsItsKeys` | A full log as well as a lean one, and the values after five days too. Not the bound of six rows by then, since the logs now keep them until what was carried has settled, which the test requires. [Its other bounds](second-readings-0.7.md) are unchanged |
| `backup.APairOfRegionsComesToRestWhicheverBackupsItHasUsed` | Nobody accepts the loss after a local restore. The form in which somebody does is a second test |
| `compat.CopiesThatAgreeCountAlikeBesideTheLastRelease` | After the releases swap files, the odd node loses its disk, and copies the other release's |
| `compat.ABusyClientOfTheLastReleaseGetsRightAnswersWhileKeysArePlacedAnew` | The old check, that no answer is `catching_up` at 35,000 a second, failed on any crowded machine. A client that is told to go straight to the replicas must now get a whole run without one after the change, which it never would if it asked the wrong replicas. Declines during the change aren't checked |

## T14

`mustChangeMap` now waits for a map that descends from its own edition. If another has taken its version, it edits that one. The retry in `sim.ADemotionEndsInAnyStepOfAMoveOfKeys` is gone.
`sim.AScenariosChangeOfTheMapIsMadeThoughAnotherTakesItsVersion` stages the race.

## Fuzzing

`.ci/fuzz` gives each target 2,000 inputs. It leaves out `node.FuzzMutatedFrames`, whose input is the seed of a whole cluster: on a starved machine one took over the 10 s that Go allows. Its twenty seeds run with the ordinary tests.

| new target | property | inputs tried |
| --- | --- | --- |
| `intake.FuzzEveryWayEncodesAnEventAlike` | An event, its plain form and its kept copy encode alike, and no value gets it refused | 110,000 |
| `intake.FuzzAPlainFormIsRefusedOrGivesASoundEvent` | And a used reader agrees with a new one | 340,000 |
| `intake.FuzzAWholeNumberIsReadExactlyOrNotAtAll` | It agrees with exact fractions | 370,000 |
| `source.FuzzTextGivesTheSameRowsHoweverItIsRead` | At once or byte by byte, with rising line numbers | 150,000 |
| `source.FuzzACSVCellIsReadAsItWasWrittenOrRefused` | With any separator and line end | 130,000 |
| `source.FuzzADamagedParquetFileGivesItsRowsOrAnError` | For any one changed byte | all 246,330 |
| `importer.FuzzARowOfAnyFormatCountsAsItWouldLiveOrIsReported` | In CSV, JSON Lines and Parquet | 26,000 |
| `backup.FuzzADamagedManifestIsRefusedOrSaysTheSame` | On the manifests of three releases | 320,000 |
| `backup.FuzzAManifestWithAnOddValueIsRefusedOrPassedOn` | With a right hash, it is read back as it was written | 37,000: each value in 26 forms |
| `backup.FuzzAPartIsRefusedOrGivesEventsThatTheClusterTakes` | With their times and origins, and only declared fields | 320,000 |

They found [damaged page headers](bugs/0.6-fuzz-parquet-page-headers.md) and [a panic](bugs/0.6-fuzz-unknown-kind-panics.md). **Both came from trying a target's inputs in turn, after the fuzzer had missed them.**
That also matters for CI, whose inputs are random: a target with a rare failing input fails now and then.

A backup's mark and its lease have no checksum, so no such property holds for them. A changed digit there is read as it stands.
