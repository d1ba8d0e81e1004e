# Tests that asked less than they had

**Found by** reading the tests' history, up to 0.4 and since.

**Cause.** Each was adapted to a change of the product, and not seen to fail again.

**Fix.** We tightened each, took the product's guard out, and watched it fail. The product is unchanged.

## Weakened since 0.4

| test | what it asks now | it fails when |
| --- | --- | --- |
| `growth.AnErasureWaitsUntilAReturningNodeHasHandedBackItsLogs` | Events that only the kept log has are counted, and an erased one isn't. Its scene used to lose no event | the log is deleted without a hand-back: 0 of 2 |
| `growth.AnOperatorIsToldOfAKeptLogThatHoldsUpAnErasure` | The status and the preview name a data shard's kept log, as in 0.4. A real one goes in two seconds, so a plain file stands in | the preview leaves kept logs out |
| `sim.ALogThatDiffersIsHandedBackThoughItsSeatHasMoved` | The node returns before the move, or after. Offers are held, so that the log outlasts the replica | there is no hand-back, or a leaving replica deletes its kept logs. Only the restored case sees the second |
| `sim.ACopiedRecordOfSweepsDoesNotVouchForFormerViews` | `Swept` stays 0 beside former views, with no kept log left | the peer's record is installed regardless |
| `sim.ACopiedRecordOfSweepsDoesNotVouchForAFormerLog` | The replica has swept, so the kept log alone holds the erasure up | kept logs count as clean |
| `sim.AFolderThatCannotBeListedIsMadeAgain` | The exact `Swept` for each folder | kept logs count as clean, or a sweep ignores leftovers |

The old check, `Swept == 0` beside a former log, couldn't come back as it was: that log is now the node's. Former views are what still reaches the guard.

## Fixes whose tests were in doubt

| fix | outcome |
| --- | --- |
| callers-8 | `importer.AnOpenPipeOutlastsAllItsFirstNodes` is new. Both cases fail if the sender doesn't follow the map, and the idle one without `followNodes`. That one idles for ten seconds |
| data-6 | Its test's case of compaction fails if holes aren't noticed |
| callers-5 | Its test **passed without the fix** in the worker, since it calls only the rule. `consume.ARecordThatIsRefusedForALostRegionsErasedEventBecomesADeadLetter` fails. Its reply is made up, so still no test runs the whole scene |

## W7

`pool.ACallerKeepsUpThoughAFlushOutlastsTheGap` is back, with its rate, flush and limit. It also bounds the unsent calls, and has a client that begins by relaying. Both cases fail if a caller flushes a direct lane itself.

A relay is flushed by its caller, but writes to one node, so the test charges it a ninth. By our reading, a caller would fall behind if that one write outlasted the gap. We didn't try that.

## W6

| test | outcome |
| --- | --- |
| Arrivals in a shrink | We first asked for exactly one row again, and got three, with one id and one stamp. It now asks for exactly one new pair of those, and fails if the sieve keeps no stamp. We had guessed that it also guards the giver's replay, but `rollout.ARetiringShardPassesOnAGuestsArrival` does |
| Rows while skimming | A closing skim takes rows on purpose, while each step halves its backlog. Our first check, that rows are held back at some time, passed without the guard. `counters.ASkimHoldsRowsBackOnceTheStreamGainsNoMoreOnThem` keeps them coming, and fails without it |
| A giver's pace | **The old case shows an open bug**, see below. The others fail if a giver never gives up |
| Flags after an upgrade | An `ok` value must be right before the refill too, and folders that keep their views may not refill at all. It fails if all refill |
| The two workloads of `burden_test.go` | Unchanged. They send as many calls as before, from more callers. Both fail if uncovered answers are never given up, and the second also without the bound on bytes |
| The wait of `aging3` | Unchanged, and only read. [The earlier verdict](K67-K76-excuses-in-fault-tests.md) holds: it waits only for an unready node that has found its flipped byte |

## Open

- A giver that logs six times what its taker takes should stop within 65 s. It finishes its second round, which by the test's numbers ends at 350 s with 1.8 million entries left. `rollout.KnownBugAGiverThatFallsFarBehindGoesOnForAWholeRound` shows it.
  Judging a round by its pace [was tried, and taken out](control-shard-slow-to-confirm.md). Left to try: end a round once it has outlasted the one before.
- An erasure just after an accepted risk takes 61 s, though the hand-back ends in 2. It seems to wait in `awaitOtherClusters`, which takes the risk's gap for another cluster's. The first test above allows a command 90 s, and took as long without its lost events.
