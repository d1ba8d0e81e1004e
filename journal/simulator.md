# The simulator

## Choices

- **Whole nodes, not a model.** Nodes and coordinators take their clock, jobs and files from interfaces, so the simulator runs them
  unchanged. A run has few shards and about a thousand events, to keep a seed cheap.
- **Clocks leap to age the data.** Expiry needs a day to pass, and beats make simulated time cost CPU. Short windows would still have
  left the fixed five minutes of slack. Moving every wall clock at once costs nothing, and exercises the checks for clock jumps too.
- **Reads that avoid a minority.** The replicas that answer first seldom lack anything, so one caller's reads leave out random nodes,
  and it never hears of new maps.
- **Staged schedules as well as seeds.** Random faults alone were weak on the rules for replacing replicas. With up to 200 seeds or
  12 s for each of the 15 planted flaws, even with traps that lose pushes and hold replies, they caught 10. They missed the duplicate
  before its sync, the unnamed marker, the joiner's marker, and the unchecked settle and proof. Each of those needs three or four
  things within a second. `rules_test.go` stages them, and now all 15 are caught on every run. Staged schedules also outlive changes to
  the code, which shift every seed.
- **One flaw is planted in a cruder form.** Replicas keep no notes of each other's progress, so "resume if no note shows a disk to be
  old" became "resume if no disk is empty".

## Bugs

Seeds are those of the commit of the time.

| bug | found by |
| --- | --- |
| A lagging replica that campaigned read past the in-memory tail, and panicked | real load |
| Log files were dated by a lagging log time, so a new cluster's first entries expired | the simulator, an import and the fault test at once |
| A replica took itself for a peer after a local offer, and never resumed | seed 13 |
| A learner's lost acknowledgement was never asked for again on an idle shard | seed 121 |
| Damage that an audit found wasn't repaired | seed 94 |
| An order timer went stale when a replica reopened, so its rows were never ordered | seed 556 |
| Replicas that were settling looked silent to coordinators | seed 2 |
| A read that found a damaged segment closed the files under the rest of its batch, and the process panicked | five seats, seed 294; `TestDamageThatAReadFinds...` |
| A new holder was made a voter once the leader had applied its markers, and could vote before it had itself | seed 46 of a run with a flaw planted, by the check on votes |
| A peer's append with entries out of place, or a term near 2^64, made Raft panic. Such messages are now dropped, and a panic in Raft over a message takes out one replica | `FuzzMutatedFrames` |
| **A low `ok` value.** A request that the log had overtaken was acknowledged, the disk filled, and the replica reopened and served from before that entry | three seats, seed 20871 at `07c8512`, after about 9,000 clean ones; `TestARowThatOvertook...` |
| **A low `ok` value.** A leader set its damaged log aside while an import waited, and its empty state said that nothing was owed, so the import was acknowledged before its other shard had it | five seats, seed 37381 at `07c8512`; `TestAReplicaThatLostItsLog...` |
| A restarted leader counted a peer as a voter that its own membership didn't yet, so it looked well and never committed | three seats, seed 59174 at `c17dc02` |
| A hole in the write-ahead log that had been recovered from counted as a second lost disk, so the shard waited for an operator | three seats, seed 77979 at `c17dc02` |
| With one link cut under load, the follower that reached both others never took over: each append from the leader ended its pre-vote. Settling calls hung until the cut healed | the independent check, `--faults cut-some --rate 2000` on 2 cores |
| **A low value.** A leader reported new feature definitions before its followers had saved them. After a restart they answered for a replaced feature, which newer events no longer reached | features, three seats, one seed of about 2,000; `TestNewFeaturesAreUsedOnlyOnce...` |
| A founder rebooted before it had drained, while its seat was to move, and the leader would admit only the move's target | features, five seats, seed 3441 at `3425ad3`; `TestAFounderThatReboots...` |
| A strict and a plain attempt both saw a count of 1: a replica that had missed the strict one's first round answered its second | moves, three seats, seed 3363 at `3425ad3`; `TestAStrictWriteIsReadOnlyFrom...` |
| Two rolled-back disks resumed with a low value, although their witnesses knew | the independent check; `TestTwoDisksKnownToBeOlder...` |
| A replica left to rebuild its damaged log while a peer's disk hung, since that peer still served. It now waits for the others to save what it had applied | staging each disk fault beside the last wrong alarm below; `TestOldDamageFoundWhileAnotherDisk...` |

[Recovery](recovery.md) has the holes that were found by reading.

## Wrong alarms

- Replicas seemed to differ after healing, because an import was still being retried during the audit. Healing now waits for imports.
- A read that began before the cluster had healed was held to the rule for a healthy one.
- A wiped disk that was replaced by a current copy before the node started was taken for unproven.
- The check of `duplicate` was first written as exact, and then excused resends. That alarm was right after all: [the flag was fixed](request-path.md#the-duplicate-flag), and the excuse removed.
- A node read a flipped byte 0.8 s after it was found healthy, and left to rebuild the log. It was unready, but the next fault struck anyway and was called the only one
  (`aging3` 830201089 at `32f8d2a`, one of 97,000 seeds). Such a node is now awaited first. With that alone the seed passes.

## What seeds didn't find

Of about 27,000 seeds at `faebf1b` and `b219359`, two failed, and neither with a wrong value. Reading the code to fix them turned up [six ways to a low count](lost-disks.md)
that no seed had reached. A search is only as good as the faults that it allows itself.

About 100,000 seeds followed, over several commits and with six new kinds. Besides holes in those fixes, they found [a low count on a hot key](hot-keys.md#a-low-count-from-the-order-of-two-tapes),
[a move that was recorded before it began](placement.md#bugs-found), and slow recoveries with little memory: 3 of about 1,500 `cramped5` seeds. There each recompute waited up to 250 ms
for an idle save of the applied index. It is now saved at once, and 5,000 seeds passed.

The last searches ran 33,100 seeds at `2225ca8` and 14,000 at `b99aed1` without a failure, 25,900 at `139b5a8` with [one](recovery.md#a-resume-behind-background-jobs), and 42,000 at `67b832f` with one.
That one, `features3` 19000645, fails on both builds. A segment was damaged at 5 s, and a request first read it at 12 s, while another node was rebooting. Two of three replicas then can't answer, so flagging is right, but the
run counts the first fault as over once its node is ready. We left the check as it is. Reading every file at each start would close the gap, at the price of a restart that grows with the data.
In the same hours, second readers who staged faults by hand found over a dozen wrong answers in imports, restores and accepted resumes, where no seed goes.

The limit on simultaneous attempts was checked only for stored writes, so it missed that `refused` ones came back with `ok` values. An outside checker saw eight of eight
attempts on a card read 1, while the nodes were cut from each other. Checked for every write, the limit failed within the first 30 seeds. Such values are now `stale`.

## Two searches of the second engine

102,400 fresh seeds at `a7cce56` had one failure: a backfill filled all three streams, and live writes were declined. Smaller offers cured that, and made another.
About 100,000 more at `9854114` had eight, none with a wrong answer:

- **[Fixed later](bugs/K27-offers-time-out-in-the-queue.md):** seven of `cramped5`, such as 93000010, in which a backfill on replicas of about 16 KB didn't end in time. The first search had none, so the smaller offers are the likely cause. Searches of 400 seeds had passed: the rate is about one in 900.
- `handover3` 93072025, in which a shard never recovered. A founder lost power, and a move made its new id the learner of another seat. The other founders couldn't drain until it took its own back, and the move
  couldn't end until they had. Now such a node is wanted only for its own seat. Switching that rule on after the shard was stuck freed it, so the seed doesn't pass by having shifted.

## The last searches

The costly kinds got fewer seeds: for 50 of most kinds, 30 of `aging5` and `cramped5`, and 15 of each with accepted risks. Each fix of simulated code began a new search, so **no one commit had 100,000**.

| commit | seeds that passed | failed |
| --- | --- | --- |
| `e178ac2` | 30,460 | none |
| `662c557` | 24,795 | none |
| `490c765` | 41,750 | none |
| `3e4706c`, the last to change simulated code | 43,439 | `older3` 70000984, with [a low `ok` value](bugs/s4-seed-older-folder-noticed-for-some-shards.md) |

That seed fails on all four. The scenarios passed 200 fresh seeds at `3e4706c`.

## A search that follows the code

With 39 kinds, a seed costs about 4 s of CPU on a busy machine: from 0.6 s for `left3` to 14 for `reshardrisks`. So 100,000 in equal numbers would take 110 core-hours.

We hoped for one hot spot, and there is none. The largest parts are judging copies in folds (10%), the simulated disk (9%), the map's JSON (5%) and cover (5%). One process for each kind, on one core, saved a tenth.
Nothing was changed. A profile misleads here unless each stack is cut at its innermost `RunUntil`, since a job that gives way runs other hosts' events on its own stack.

The search instead gave each kind the same time, and took the newest commit for each round. All 20,628 fresh seeds passed: from 86 of the dearest kind to 1,616 of the cheapest.
**They are spread over 14 commits.** The code of `af3fe36d`, which ended that stretch of work, had 4,792.

## A test result that was kept too long

Tests of real clusters build the program in another process, so Go didn't know that they depend on its source, and repeated a pass after the coordinator had changed.
They now list the program's source folders, which Go does watch.

## 100,000 seeds on one commit

Equal time for each kind would have taken 37 core-hours. A build with a profile saved nothing that we could measure. So cheap kinds got more seeds: from 294 of `reshard5` to 17,990 of `left3`, in 21 core-hours.
**The dear kinds are thinly covered,** and they had two of the three bugs in the product.

| commit | fresh seeds | failed |
| --- | --- | --- |
| several, before the engine was frozen | about 10,000 | Three, from two bugs: a taker's values when its giver hadn't stored the event, and a deposed leader's backfill |
| `b9e6da0d` | about 27,000 | [Lost events, and a false alarm](bugs/another-log-erased-the-evidence.md) |
| `9f308545`, the last to change the simulated product | 102,967 | One false alarm |

That last one was `demoted3` 610036044. The only running node had been rolled back to a map from before a promotion, and the simulated operator took that for a new demotion.
It then blamed an active cluster for storing events. It now ignores maps of earlier terms. The 200 seeds around that one pass since, but the search wasn't run again.

## A search after the resume was rewritten

Five new kinds begin under the earlier cluster version, and finish the upgrade among the faults. One of their variants found that [hand-backs multiplied rows](bugs/0.4-hand-backs-multiply-rows.md).
After that fix, about 40 fresh seeds of each of 20 kinds passed, as did 30 of three trial kinds: risks with reshardings and leaps, with reshardings on six nodes, and with five seats. No run took 2 GB.

Real nodes showed five wrong answers in the same hour. The seeds can't: they forfeit all that a risk may lose, leave some node of a shard that can tell an older disk, and have no node of 0.4.

`TestARecomputeEndsWithDamageThatCannotBeRepairedYet` once failed through its own staging. It makes every log file unreadable, a mend repairs only those that were read, and the final audit met another.
It now holds the mend back, so the whole log is rebuilt. Without that line it still fails in the same way.

## A seed that was too slow

At `119a03a1`, seed 22 of `reshardrisks` failed: the loss couldn't be accepted within 45 s. It is one of the 30 that CI runs, and no value was wrong.
With a longer wait it passed, after 62.8 s. An operator can't accept a loss while keys move, and two reshardings came in a row: the rest of one took 27 s, and the next 35. Their progress never stood still for over 3.3 s.

The same run's two earlier waits, for the last steps of reshardings, took 4 and 5.5 s. It ends with 965 segments, where the other 29 seeds averaged 251, for about as many events.
We infer that three accepted risks and the reshardings between them had multiplied its rows. We didn't count those.

The check's limit was doubled at first, which hid the cause. The rows had indeed multiplied. That is [fixed](logging-once.md), and the limit is 45 s again.

## The search of 0.6

The aim was 50,000 fresh seeds on one commit, with 500 of each costly kind. **That was missed.** At the measured costs, 500 of each of the 68 kinds take 41 core-hours, and the search had 12.
It gave each kind the same time, since more seeds of the cheapest would have raised only the count.

| commit | fresh seeds | failed |
| --- | --- | --- |
| several, before the engine was frozen | 8,801 | none |
| the same, of the counters' property test | about 16,300 | One with [a wrong answer](bugs/0.5-late-copy-of-an-erased-winner.md), and five through the first fix of that |
| `119a03a1` | 19,023: from 37 of `reshardrisks` to 1,121 of `left3`. Twelve kinds had 500 | One, below. So did [one of CI's seeds](#a-seed-that-was-too-slow) |
| `119a03a1`, the property test | 21,823: 7,036 plain, 8,036 with left keys and 6,751 with last values | none |

**What changed afterwards,** up to `f1dcdf3c`: comments in the simulated code, the limit for that slow seed, and the turns of TLS handshakes, which the simulator doesn't run. The search wasn't repeated.

We tried again to make seeds cheaper. Five builds shared one core, and each ran the same ten seeds once:

| build | seconds of CPU |
| --- | --- |
| as it is | 21.0 |
| the simulated disk splits paths without allocating | 22.0 |
| that, built with a profile | 22.3 |
| that, with huge pages for the heap | 20.2 |
| with huge pages, and three times the room for garbage | 18.9 |

A tenth wasn't worth that memory, so nothing was kept.

### A copy that never ended

In `revisionsreshard` 2100018623, an emptied replica's copy stood at 100% until the run ended, almost a minute later. The other two served, and no value was wrong.
There had been an election since its second peer listed its files, so it asked that one to list them again. The peer refused, since a restart had given it larger log files, by which the log was too small to lend.
The replica asked again at once, and never stopped. Real nodes have equal file sizes, but one that serves also refuses while it knows of damage.

It now gives up a helper that has just refused, and takes those files from the lender. The seed passes since, as does a scenario that went with the second peer, which failed before. That came after the search.
