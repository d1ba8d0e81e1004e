# Revisions

**Problem.** A trial as a fraud team followed one payment through its life. A tip was ignored without a warning, since the least amount wins. A reversed payment went on counting.
Reversing yesterday's payment by a negative event made today's spend negative, and after a day its id was refused as too old. Four of 62 published rules failed on this first, and eight more needed it.

**Choice.** One integer field numbers an event's copies. A feature with `revisions: latest` goes by the highest, and a revision that fails its filter withdraws the event. [The manual](../docs/counting.md#revisions) has the rules.
Counts remain a function of the set of logged copies. No file changes its format: only the definitions gain two members, which wait for cluster version 3.

## Options

| question | passed over | chosen, and why |
| --- | --- | --- |
| Where the number is | In the event's head, beside `id` | An ordinary field. Logs, backups, exports, imports, Kafka and both APIs then keep their formats |
| How to take an event back | A `void` flag that withdraws from everything | A value that fails the feature's filter. An attempt stays an attempt, and a capture and a fraud label needn't know of each other |
| A revision that lacks a field | It restates the whole event, so it withdraws | It has no say. That makes a forgotten `status` silent, so intake warns of a revision that has a say nowhere |
| Time against number | The highest number wins, whatever its time | The earliest time wins first. A chain's first copy then stays its winner, id files list that copy, and the log's expiry changes no winner in a window. The price is that a revision needs its event's time. [Release 0.7 undid this](revisions-before-times.md) |
| Extremes | Allow them | Refused. Three take-backs in a bucket make the recompute scan the log from that bucket on, which could be weeks |
| The field as a gap | Treat it like any field that a feature reads | It is in `Group.Needs`, so slim rows keep it, and not in `Feature.Needs`. Declaring it opens no gap, since earlier events are simply revision 0. No gap can then show that it was left out, so imports and restores refuse that |

`feature.CompareClaims` is the one order of copies. The chains, the audit, `explain` and the importer each had their own before.
The checkers of the property test, the backtest, the simulator, the fault test and the load generator each restate it.

## What a withdrawal needs, though it counts nothing

| it must | or else | planted flaw |
| --- | --- | --- |
| not [agree](agreeing-copies.md) with a copy that it takes back | the pair counts as one row | `withdrawal-agrees` |
| date the records of the copy that it beats | a read can take the event from the runs | `withdrawal-leaves-no-trace` |
| be kept as long as that copy | pruning brings the event back | `withdrawal-is-pruned` |
| be backfilled | a new feature counts the event | `withdrawal-not-backfilled` |

The property test's usual 100 seeds caught only the first. The second needs seed 220 or 1059, and two staged scenes that we wrote for it passed with the flaw. The others have tests of their own.
An erasure also looks for the rivals of recent withdrawals in distinct counts. Taking that out failed none of those 100 seeds, and we kept it without knowing that it is needed.

## The warning

A replica sets one bit for a group in which the row has lost, and the reply gets one warning. Naming the feature would have needed a mask in every verdict and a new list in a relay's answer.

- **Which losses.** A revision warns if it loses in a feature that takes the latest. Any other copy warns only if its amount or member differs, so an undated retry doesn't. Where some features follow revisions, the others keep the first without a warning.
- **Clients of 0.5** outlive `upgrade finish`, and would read the new bit as "the group is gone". So a frame asks for it. In a relay's answer it shares the byte of `duplicate`, which they read as true, and rightly.
- **It is as certain as `duplicate`.** The simulator found that a caller whose feature has just been replaced gets none. The property test found that it can be missing between an erasure of a member and its correction, for an id with over four copies. Both checkers allow for just those.

## Cost

All on a crowded machine.

**On a node.** One node on two cores had `payment-life.yaml`, and 600,000 imported events from 13 to 20 days before. Each phase sent 60,000 requests from 64 goroutines, and ended with a recompute. Every reply was checked.

| | node's CPU in µs, three runs | median of 1,000 sent one at a time, in ms |
| --- | --- | --- |
| a new event | 32.3, 18.8, 34.7 | 0.43, 0.60, 0.56 |
| an event and, at once, its revision | 55.5, 55.5, 61.5 | 0.42, 0.52, 0.56 for the revision |
| a revision of a random old event | 215, 204, 203 | 0.60, 0.58, 0.62 |

So a prompt revision costs about as much as an event, and an old one six to eleven times that. Its key is cold, and its first copy is read from the log, here from the page cache. We didn't profile it.
With `go test ./internal/counters -run none -bench AnEvent -benchtime 1x -outcomes revised`, the id index took 1.8 µs a request against 0.44 without revisions, and the workers 3.4 against 3.5, in one run each. A revision that changes an amount can't take the short way of agreeing copies.

**Without revisions.** The same benchmark with the reference features, in ns an event, before and after in turn:

| part | before | after |
| --- | --- | --- |
| id index | 286, 545, 355 | 479, 312, 526 |
| workers | 4017, 4949, 3613 | 5218, 3599, 3734 |
| stream | 1823, 1860, 2416 | 2234, 1642, 2764 |
| recompute | 2418, 2657, 2151 | 2017, 1282, 2464 |

That noise hides any difference. In a profile, the two checks that each key's change gained had 0.10 of 56 s. A `Change` and a chain each grew by 8 bytes.

## Spending limits

Twenty simultaneous payments of 100.00 met a limit of 500.00, in 100 rounds on three nodes. Counting only approvals let 19.3 through, with `strict`.
Counting attempts and withdrawing the declined never let more than five through, but only 3.4 on average, and 0.1 with `strict`: nearly all attempts then see each other.
So revisions make a limit safe, and not fair. That needs the shard's leader to decide, which isn't built.

## Wrong guesses

- We meant to refuse a restore that would lose the revision field before it changed anything. But a restore's first step may demote a cluster that has been replaced, and that mustn't wait. It is refused when it reads the first part, and the cluster says until then that it lacks those events.
- We expected the recall of erased identifiers and the Kafka consumer to need the longer age limit. A revision has its event's time, which is what an erasure goes by, and the consumer imports old records anyway. Only its stamping of undated records had to change.
- `velocity dev` printed an example event with a number in every integer field and no time, which a cluster with a revision field refuses.

## Left

- An import doesn't report a revision whose time is later than its event's, as for [any correction](bugs/0.4-pipes-12-later-correction-goes-unreported.md).
- The load generator sends one revision for each event, and can't check a distinct count from which revisions withdraw. The other checkers can.
