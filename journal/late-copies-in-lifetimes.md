# Late copies in lifetimes

**Problem.** [A lifetime](lifetime.md) lets a row expire once its shard has judged that no value needs it. The judge assumed that no copy could come after that. But an import has no limit of age, and three tests showed what follows:

- [A late loser](bugs/0.6-rules-4-imported-revision-later-changes-a-lifetime-max.md) counts once its winner has expired. The audit then fails, and repairs to the wrong value.
- [A late winner](bugs/0.6-leads-2-corrected-lifetime-max-lacks-its-runner-up.md) lowers the maximum, whose runner-up has expired.
- [A live revision](bugs/0.6-rules-8-longer-feature-lets-a-revision-change-a-lifetime-max.md) of an expired event passes for a new event.

No system can promise all of these: the lowest revision counts, imports may be of any age, and the log is bounded. Once a payment of 100 is forgotten, its revision to 120 looks like an unseen payment.

## Two designs

**Best copy wins.** A lifetime is the extreme of every stored copy. No copy can then take another back, so any row that is beaten is safe to forget, and old copies may return by any route.
It has about 100 lines fewer than 0.6. A prototype passed 300 seeds of the counters' test with late copies, under an oracle for that rule, where 0.6 failed 18 of 20.
But a tip raises a `max`, an undated retry moves `last_seen`, and no mistaken amount can ever be corrected. It ends the three bugs by changing what they expect. We didn't take it.

**Keep the ranking wherever it can be kept.** This is what was built. Only a copy of a forgotten event counts wrongly, as a new event.

| a late copy | now |
| --- | --- |
| loses to a row that has been judged | The fold that sees this has the winner logged again. We call that a rescue |
| displaces an event, so that a judged row is the best | The recount finds that row in the log, and has it rescued too |
| lowers a `max` below the amount for which others were forgotten | The key's value is flagged, until the key has as large an amount |
| is a live revision of an event that may be forgotten | It is refused |

## The rescue

| passed over | why |
| --- | --- |
| A second pass of the leader over fresh entries | It needs a logged cursor, and reads every row once more. Replicas expire their logs at different times, so a follower may count against a row that the leader has lost |
| Have the import send the winner along | Kafka, restores and the last release's commands would miss it |
| A logged entry before which no copy is recognized | It is the only way without any race. But the judge, the folds, the audit and `explain` would each have to know it for every entry |

A fold has an id's older copies at hand, and what it saw is exactly what the runs have. So each replica offers the rows, as a delivery, of which the leader logs only what it hasn't just had. A replica that dies first folds its provisional runs again.

## The flag

A `max` or `min` already had a hidden twin that counts only carried copies. An event is forgotten only for a carried one that is at least as extreme, so the twin bounds all forgotten events. A value that is less extreme than its twin is in doubt.
That is a function of the log, so it is the same after a rebuild, a move, a restore or an export, and it covers every way in.

In 0.6 the correction was carried in its turn, which corrected the twin and lost the bound. The log can't tell that pair from a loser that is carried with its winner, so one of them needs a mark that survives an export.
The id is the only such place. A correction is therefore logged as `velocity:kept:`, which the twin doesn't count. So is a rescued row, since it may be too young to be a bound.

| passed over | why |
| --- | --- |
| Reject the row in the import | It is kinder, as the key keeps a value. But other ways in would miss it, and it races with the carrying |
| Carry the runner-up too | The first correction would be exact. It doubles the rows of every `max` and `min`, and the second correction needs the flag anyway |
| Move `since` | It is one time for all keys |
| Flag a `last_seen` likewise | A history in whole seconds would flag every dormant key. It keeps its runner-up instead, if that is within an id memory of the last event |

## What the test found

`counters.ALateCopyGivesALifetimeItsRightValueOrAFlag` imports copies of any age, and logs old carried rows again, as a backup or a standby may. Its oracle remembers every copy. It found two flaws that 0.6 has too:

| flaw | now |
| --- | --- |
| After a rebuild, an id file listed only the first of two equal carried copies. Once that had expired, a late copy passed for a new event | It lists the last plain retry too |
| Of an id with over four copies, the files list only those that decide. The judge didn't see a later loser, and let the winner go | They list the last copy to be logged |

**A wrong guess.** We first kept every loser that would be the extreme, with its winner, so that none could return alone. An idle log then had 56 of 170 rows, and a card that always tips would have kept two rows for each payment.
Now that holds only for a loser that has been carried, was once the winner, or predates a move of keys. Telling those by their order within an entry failed, since carrying doesn't keep that order.

## Left

- **A `last_seen` keeps one runner-up.** Two corrections can uncover a third event that has expired, which is flagged in most cases. See [below](#the-third-event-of-a-last_seen).
- A key with one event is flagged by a correction too, since the log doesn't say that nothing was forgotten.
- A replica that counts a late copy in the seconds in which its log drops the winner may disagree with its own runs, until the key is loaded again or a peer's rescue arrives.
- A maximum that 0.6 has corrected can't be recognized.

Two more were left at first, and have been fixed since: [ties with a corrected bound](bugs/0.6-ties-with-a-corrected-bound-expire.md), and [corrections from another region, or before `upgrade finish`](bugs/0.6-last-1-returning-region-lifts-a-corrected-maximums-flag.md).

## The third event of a `last_seen`

No bounded number of rows gives the right value. If a key keeps its last k events, an import can move those k back past the next.

| option | outcome |
| --- | --- |
| Keep every event within an id memory of the last | Built, and reverted in the commit "Revert the keeping of every event near a last_seen". The known bug's test no longer showed it. But a dormant key with 1,000 events in its last day had 2,000 rows in an idle log, against under 20. A key that lives less than a day, as many devices and addresses do, would keep all its events, and log them again daily |
| Keep the third event under an id of its own | Not built. No copy could move it, so the value would be too late instead, and importing the whole history would no longer mend it |
| Flag it, by a twin that counts the runner-up | Not built. A stored group has no place for a twin, and lifetime groups can't regroup, so it would help only new features. Tags could now say which rows it counts. But a client of 0.6 numbers a group's features itself, and would read the values after such a twin from the wrong places |
| Flag it without a twin, by having the recount leave the ranking unsure if two carried copies have lost above its best | Built. See below |

`counters.ADormantKeyKeepsFewRows` holds on to what the first would cost.

### The flag without a twin

A key forgets an event for two later ones. So once two carried events have been moved back, the earlier of their former times bounds what is forgotten.
A ranking already has a form for "other events, none better than this bound", which a later event ends. The recount now gives it that form (`record.Doubt`), and the audit counts the bound as an event.
The bound is rounded down to its second, so a history in whole seconds flags nothing. Only copies with tags count, so nothing changes before `upgrade finish`.

A correction displaces a copy, and so is recounted anyway. A rebuild or a restore brings both copies together, or the winner first. So a fold also recounts a key on which one of its own carried copies has lost.

| what failed on the way | now |
| --- | --- |
| Any carried loser counted. But the first copy of a live event is carried too, if an earlier retry has displaced it. Two such retries flagged a key for good, and two of the four seeded tests failed within 30 seeds | A copy that has lost before it is carried gets a second tag, and doesn't count. So does one that a shard carries after giving its key away |
| The first correction has the runner-up rescued, as `velocity:kept:`. That stood in for the carried copy, which expired. The flag was then lost in a rebuild | Only a copy that counts can stand in for one that does |

**Cost.** A flagged key stays so if its whole history is imported with earlier times, where the value used to come right. That needs two last events that are closer together than the move.
Each corrected event costs a recount of its key whenever it is carried again.

**Left.** The first two have a known bug's test. The others are by reading.

- The request path knows nothing of it, so the value is `ok` and too early from the second correction until the recompute, about 30 s later.
- A third event in the same second as the runner-up can be missed, by less than a second.
- The event is forgotten for two that aren't carried as bounds with tags: before `upgrade finish`, while they are too young, or after a correction of their amounts. Moving those isn't flagged.
- A retry that reaches only one region may look like a correction to the other, if that has carried the event by then.
