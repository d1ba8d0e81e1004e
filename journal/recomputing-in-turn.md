# Recomputing in turn

**Problem.** A cluster folded each event six times: on each of three replicas, once in the stream and once in the recompute. The three recomputes read the same log and nearly always [confirmed](runs.md) the stream's run.
Sharing the recompute could save two thirds of its cost. Every step must still be recomputed from the log on disk, and a run that differs must be overwritten.

**Choice.** The leader logs cuts, so that the replicas write the same runs, and names one replica for each. That one recomputes the step, and sends a voucher. [Counters](../docs/counters.md#taking-turns) has the rules.
A prototype showed that the runs are the same (42 of 42, on real nodes), and gained 1.7 µs on the deep state and 2.1 on the aged one, in single runs.

The rest of this entry describes the first design, in which the named replica folded its step twice. [It now folds once](#one-fold-for-a-turn).

## What it gains

Three real nodes took 29,000 events/s for 170 s, on one crowded core each. A build with a trace counted each replica's folds, and their threads' CPU.

| replica | steps | turns | steps recomputed for itself | CPU of the stream, s | of the recompute, vouchers included |
| --- | --- | --- | --- | --- | --- |
| 1 | 25 | 8 | 3 | 13.7 | 7.4 |
| 2 | 24 | 8 | 2 | 13.3 | 7.2 |
| 3 | 25 | 7 | 4 | 15.6 | 8.2 |

A turn took 0.8 s, so recomputing every full step would have taken about 18 s. The steps for itself are an empty one at the start, the last one, and on some replicas the first, which came before any cut.

On a quiet machine, one pair of runs of 60 s at the peak had 10 million cards. With the turns, a node's CPU for an event, from idle to idle, fell from 17.0 µs to 15.0, and the p99 from 1.74 ms to 1.59.
An earlier pair was of no use, since the host starved the run with the turns: it had 18.6 µs against 17.6. A burst hasn't been timed with and without them.

## The first version, which gained little

That is commit `3e6dc7ff`. It was timed on the deep state with 10 million cards, in turn. CPU is a node's for an event: `work` during the run, and `paid` from idle to idle. This was timed before two small changes to where a step ends.

| case | | without turns | with |
| --- | --- | --- | --- |
| the peak for 45 s, two pairs | `paid`, µs | 14.4, 15.3 | 14.1, 12.9 |
| | `work`, µs | 12.3, 13.1 | 13.0, 11.8 |
| | p99, ms | 1.56, 1.61 | 1.54, 1.50 |
| a burst of 30 s, one pair, on a starved host | `ok` | 90.8% | 88.8% |
| | `paid`, µs | 16.4 | 20.1 |
| | `work`, µs | 12.0 | 13.0 |
| | the longest gap, ms | 57 | 324 |

Two pairs are too few to show a gain. The burst was worse, though its host withheld fewer cores (0.6 against 2.5). Vouched runs weren't counted in these runs.

A trace of three nodes on two cores then showed a replica that accepted **no peer's voucher in a minute**. That version shared the work only while every replica had time to spare:

| cause | now |
| --- | --- |
| A replica waited 15 s for a voucher, and then recomputed up to four late steps in one job. Its own turn waited behind that job, so its peers waited in vain and did the same. With twelve runs it took no turns at all | A turn goes before any step that serves one replica alone, and a job takes one such step. So replicas that are all behind take only their turns. Nine steps behind, one recomputed at most four, and seven with the old order |
| A voucher listed the digests of the provisional runs beneath it. If one replica's step had ended off a cut, no voucher on top of that run held, from it or for it | Rule 4 goes by position, as below |
| A turn hurried, where the recompute had rested whenever requests wanted its core. So the work that a burst used to leave as debt was done during it | A turn rests like any recompute, and the wait is as long as the recompute's always was |

Which of these made the timed burst worse wasn't found out.

## Why a voucher is as good as a recompute

A recompute is a function of the log's rows, the rules, the horizon and the earlier runs. The voucher has a digest of each input that two replicas could disagree on, and one of the output.
So a replica that accepts it would have come to the same files, provided that the exact runs of both are right. That holds by induction, and the comparisons check it.

A voucher that doesn't match costs only a recompute. So nothing about cuts has to be reliable: a replica may miss one, step by itself, or restart.

| rule | planted flaws, all caught |
| --- | --- |
| 1. A voucher holds only for the same run, ids, horizon, definitions, tombstones and log | `voucher-ignores-*` (five), `cut-has-own-horizon` |
| 2. Whatever has none is recomputed here, and overwritten if it differs | `voucher-for-a-wrong-run`, `voucher-for-wrong-ids`, `voucher-awaited-*` (three) |
| 3. A turn is taken on top of provisional runs | `turn-needs-exact-runs` |
| 4. It holds only if the receiver has overwritten no run in their range | `voucher-rests-on-anything`, `voucher-rests-on-forgotten-step` |
| 5. A replica with suspect or copied runs sends none | `suspect-vouches`, `copy-vouches` |
| Turns wait for the upgrade, pass over dead seats, come first, and don't starve merges | `cut-before-upgrade`, `dead-seat-has-turns`, `turn-after-late-steps`, `merges-never-hurry` |

## What changed from the prototype

**Rule 4 went by time, then by content, and now by position.** In the prototype, a replica that had rewritten a run accepted no voucher for the entries that it had applied by then. On paper that has a hole.
A row can be judged while it is only held, against a tier that is about to be rewritten, and be logged afterwards. A slower peer then recomputes its step on top of the same wrong tier, and both agree. This wasn't reproduced.
The first version's voucher listed the provisional steps beneath it, and each had to be one that the receiver had confirmed. That was safe, and too strict.

A voucher now says where its sender's exact runs ended. The receiver accepts it unless it has overwritten a run after that entry. A bug in the stream errs on every replica, so the receiver meets it in that range too, wherever its steps ended.
After a restart or an amendment it takes all its exact runs to have been overwritten.

**The receiver reads its log back.** See the next section.

**A stream never waits for a cut when it is short of memory.** The prototype put off a due step until it was half as large again, and ignored the records that couldn't be evicted. Cuts now come at three quarters of each limit, and the limits are as they were.

**A turn is the replica's one recompute job.** The prototype ran it beside another, and so a third fold in memory that is budgeted for two.

**Merges hurry by their own backlog.** In a burst the prototype gathered 43 runs. Merges had only ever hurried when the recompute was behind, and with turns it seldom is. They now hurry once another merge's worth of runs waits.

**A named replica that can't vouch says so,** and its peers don't wait.

## What a voucher can't catch

| fault | before | now |
| --- | --- | --- |
| a wrong run from one replica's stream, judge or RAM | its recompute | the digests differ, so its recompute |
| the same wrong run on all, from a bug | each recompute | the named replica's. It vouches for nothing, and then each recomputes |
| a damaged file of the receiver's log | its recompute read it | reading it back for the digest does |
| wrong rows in the receiver's log, under a right checksum | its recompute made its run wrong too; the comparison found that, and it copied the log | the log's digest differs, so the same |
| the sender's recompute errs, and just as the receiver's stream did | didn't arise | the comparison, or an audit. It takes two equal faults on two machines |
| the sender's earlier provisional run is wrong on it alone, and its recompute on top of that errs just as the receiver's stream did | didn't arise | likewise two equal faults |
| a run damaged after its digest was taken | checksums and the comparison; a recompute never read the file | the same |

Reading the log back takes about a twentieth of a turn's CPU. The prototype didn't read the receiver's log. Packing would have found a damaged file later. But wrong rows under a right checksum would have stayed unseen in two steps of three until an audit, while exports and rebuilds read them.

An audit is unchanged: it recounts each replica's own log. `velocity recompute` waits for no voucher, and uses those that have come.

## Where it gains less

- A run in which a copy displaces an extreme is written again by every replica, and nobody vouches on top of it. Traffic that does so in every step gains nothing. The simulator's usual traffic often does.
- A lap or a comparison ends a step of its own, and waits for no voucher. A small base has many laps. On real nodes of 768 MiB with a young state, 10 of 18 runs were vouched for, where 12 would be two thirds.
- Steps come every 7.5 s in place of 8.3 on average, or are a quarter smaller, so there are more runs to merge.

## Scenarios that failed

Six failed with the prototype, which wasn't run again. Its count of recomputed rows left out the vouched ones, and some scenarios take that for the rows in the log. The count now includes them. Cuts also move the timing of every scenario, which showed five older faults:

| scenario | wrong | why |
| --- | --- | --- |
| two in which last writes keep an undone field | the product | [a field was lost with the log's manifest](bugs/hand-back-lost-a-field-with-the-manifest.md) |
| a log is mended while it is packed | the product | a flip hit a file's index. The search for unreadable entries took that index from the cache and found none, so the mend failed, and the whole log was copied. [It now reads the disk](bugs/log-cached-index-hid-damage-from-a-mend.md) |
| a hand-back logs only what the shard lacks | not settled | without cuts, 6 seeds of 30 logged some copies again too, which changes no count. My guess was further copies that the id files don't list, but with one copy of each event a seed still failed. The scenario is unchanged, and passes with the present rules |
| a copy takes no damaged file | the test | the first run had no records, so the flipped byte was in a filter, which is checked on opening. It now damages the largest file |
| a demotion during a move of keys | the test | a step of the move took the map's next version, and the promotion wasn't tried again |

One more failure was the change's own. In "a slow import ends and is logged once", nodes have 32 KB and each step takes half a second. The import took 53 to 58 s in place of 43 to 45, and for 3 seeds of 16 an offer was logged twice, which changes no count.
My first guess was that steps were too small, and having a stream that is short of memory ignore cuts changed nothing. A trace showed steps without rows: a lap's entry just after a cut needed one of its own.
A step that somebody waits for now passes any cuts. All of 32 seeds then passed, in 46 to 52 s. The rest of the loss is twice as many laps, since runs become exact sooner, and there a lap is due every few steps.
The second logging is probably a repeat that crosses its acknowledgement, which a slow import could always meet.

## One fold for a turn

**Problem.** A cluster still folded each step four times. And a turn was a Batch job, so a node with no spare core took none: with 1,000 callers, or at 330,000 events/s, the recompute was 50 to 57 s behind after a minute.

**Choice.** The named replica doesn't stream its step. It folds the log's rows from its disk, trusts nothing of the judge, and writes that as its provisional run. A turn is so as prompt as any step, and a cluster folds three times.
[The figures](an-events-cost.md) are with the other savings.

| option | outcome |
| --- | --- |
| That run is exact at once | No. A fault in that one fold, such as a flipped bit, would stay until the next comparison. Until now two folds had always agreed |
| A peer sends the voucher back once it has accepted it | No. Accepting reads the log, in a job that may be starved. The named replica would then recompute for itself just when the cores are full |
| **A peer sends it back as soon as its stream has the same files** | Chosen. That takes only a digest on the loop, and no new message. The two folds are now on different machines. Without an answer, the named replica recomputes like any other |

The turn compares each piece of the log with the stream's rows in RAM, and uses those where the bytes are equal. So it needs no memory for a copy, which the budget has only for one job. If the log can't be read, the stream takes its usual step, and declines.

Three flaws replace `voucher-for-a-wrong-run`, `voucher-for-wrong-ids` and `turn-after-late-steps`, whose code is gone: `turn-trusts-rows-in-ram`, `turn-vouches-for-itself` and `voucher-seconded-unseen`.

**A hole in rule 4, found by reading** after `66382f34`. The rule counts on a bug of the stream erring on every replica, so that the receiver has a run to overwrite. But the named replica has streamed nothing there.
Say that every judge takes an id for another, and its retry comes in the next step. A peer's turn on top of its wrong tier then counts the retry, the first replica's stream does too, and the voucher held.
The first fix (`0b0056da`) took every turn that no peer had seconded for overwritten. That cost up to three more folds after any step off a cut, as after an election, and a scenario caught it.
A stream is the same fold as a turn, but for what it trusts. So the turn now checks those things: the rows in RAM, and the judge's word on ids and tombstones. If any was wrong, the step counts as overwritten. After a restart every provisional run does.
The flaws are `voucher-rests-on-a-turn`, `voucher-rests-on-forgotten-turn` and `turn-checks-no-verdict`.
