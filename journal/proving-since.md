# Proving a lifetime's `since`

**Problem.** A lifetime value promises every event from `since` on. Testers broke that in 0.6 in eleven ways, most of them by plain use, and each gave `ok` with a wrong value. [The first design](lifetime.md) had two causes in common:

- **A backup guessed from clocks what it held.** It reads only homes. A backfill, a move of keys and a standby's carrying all make rows that are none, and the backup worked out from the latest of those how far back it had to keep. Each new way to combine them was a hole.
- **One time meant two things.** A feature's `WholeFrom` was both the end of a gap and a later `since`. So a gap couldn't flag, and an old gap was ignored, since it might only be the log's own expiry.

## The rules

1. `since` comes from the log's start at the founding or the backfill, from `import --complete`, or from a backup or an export that was loaded whole.
2. An open gap after `since` flags the value, and doesn't move `since`.
3. A backup states its source's `since` only with a proof. Otherwise it states the time from which it has every event.
4. A backup drops no part while any lifetime feature lacks a proof.

## The proofs

| proof | the backup then needs |
| --- | --- |
| At some round it had every event from the feature's `since` on | all its rounds |
| Every shard had carried past the feature's last filling, and the backup had read everything from the time that they had carried until | the rounds from that time on |

A proof lasts from round to round, since every later home is read, and ends when a log is found to have expired unread. A later import that moves `since` back needs no new one: its rows are homes.

## Options

| option | outcome |
| --- | --- |
| **Let the best copy of an id win.** Old copies could then return by any route, and a shard could carry a backfill's rows at once. A prototype passed the five scripts on backups, and 300 seeds of the counters' test | Not taken. A retry or a tip would move a value, and no correction could remove a mistaken amount. Its proof was kept |
| Only the second proof, as in that prototype | With the ranking kept, a row can't be carried while a live copy may displace it. So the proof comes a longest window after the backfill, and for 30 days a switch would cost a new feature its imported history. The first proof closes that |
| Carry a filling's rows after one id memory | Not built. It would bring the second proof after a day, but carry a whole log in one go, and carrying is slow |
| One proof for all features, as in the prototype | A second feature needs rounds that the first one's proof lets go |
| Back up the rows that are no homes too | It doubles a backup after each backfill, and slim rows have no id to be loaded under |
| After a rollback, let the proof stand still until the gap is closed | A cluster that never closes it would never drop a part. Keeping only the rounds up to the rollback is bounded |
| Let `accept-loss` move `since` past the gap | It would be literally true. But five lost seconds would cost five years of `since`, and the command exists to say that the loss doesn't matter, as for any window |
| Give a standby exactly its source's `since` | After a switch without a proof, the former region would give up the earlier time that it can still vouch for. A standby keeps the earlier of the two |

## Whose gap is it?

A cluster's table has its own expiry, which a lifetime has outlasted, beside gaps that it hasn't. Only whoever brings a gap can tell them apart. So a gap may now name lifetime features, and then counts at any age.
A restore names a feature if the backup lacks some of the time for which the cluster relies on it. An import does so for another cluster's export. A gap that names none still counts if it is younger than an id memory.

On a standby nobody can close a gap. Once it has loaded a whole backup, what it still lacks can't be had, so that becomes its `since`. Only its source's open gap flags it.

## Can a loser return without its winner?

| route | what stops it |
| --- | --- |
| The backup drops the winner's part first, since its events are older | With lifetime features, rounds go in their order, as a log's entries do. If parts went by their events' times before the first such feature, the logs are read again |
| A standby that lags carries the loser, and the active region loads it | Nothing did, once standbys carried homes. A loser that would be the key's extreme is now carried with its winner for good, if it was logged before that winner or has been carried. The judge used to do so only for losers from before a move of keys |
| A standby loads the winner, is away until it has forgotten that, and then loads the loser. A move of keys has kept the source from carrying the winner meanwhile | A restore that has been away for a longest window loads an id memory of rounds again. The seeded test found this, in one of 400 seeds, once its judge kept no more losers than the real one |
| The winner had expired before the feature was added, in the log or in a backup | Nothing. Such a loser is dated before `since`, which is an id memory after the last copy that is lacking. The source's own backfill has the same edge |

## Data of 0.6

Nothing shows which `since` was overstated, so finishing the upgrade raises each that may be. A later `since` is always true, and changes no value.

| the cluster | `since` becomes at least |
| --- | --- |
| is a standby | the start of its log. It then loads its old events again, and takes its source's |
| was promoted | the earlier of that promotion and the start of its log |
| has 1970, or has several event types and has closed a gap | its founding, or for an added feature the earlier of its last filling and the start of its log |

Until then a gap moves `since`, as in 0.6, and finishing keeps that time. We first flagged such features at once, and took that for a step in the changelog. [It was an outage](bugs/0.6-upgrade-3-upgrade-flags-a-whole-lifetime.md).

A backup that this release writes goes by those rules before the upgrade is finished too, or a standby that had finished first would take the wrong time back.
A backup that 0.6 wrote has no proof. The archived one began late, and now gives 6 days where it gave 20.
The proposal had an export of 0.6 keep its note's `since`. [That brought wrong ones into new clusters](bugs/0.6-copies-1-export-of-0.6-brings-an-overstated-since.md), so it too vouches only for the time that it has whole.

## The seeded test

`backup.APairOfRegionsHasEveryEventOfALifetimeSinceItsSince` runs the real commands against nodes in memory. The test plays the shards: it backfills and moves keys with rows that are no homes, carries, prunes a lean log, and expires by log time.
An oracle remembers every copy. After each step it checks both regions, and a blank standby that has restored one of their backups. At the end every copy must have the source's `since`, and no backup may keep old rounds.

On 0.6 it fails 71 of 100 seeds: 53 by a value that lacks an event, 14 by an unflagged wait for history, and 4 by a loss after a rollback.

Its first form drew one step at a time, with few cards. That failed only 27 seeds on 0.6, and hardly noticed flaws that we planted in the new code. Now time passes and payments come in every step, and a command stays stopped until it is drawn again.

| planted flaw | failures in 100 seeds of the first form | in 80 of the second |
| --- | --- | --- |
| the proof ignores the last filling | 1 | 16 |
| a restore names no lifetime in its gaps | 1 | 5 |
| a backup without a proof states the source's `since` | 0 | 4 |
| a missed log leaves the proofs | 0 | 1 |
| a new lifetime rewinds nothing | 0 | 0, and 1 with a step that we added for it |
| a rollback keeps no rounds | 0 | 0. We added a step for it too, and didn't measure that |

So the rare cases rest on the tests in `lifetimes_test.go`, which stage each one.

On real processes, two regions of 0.6 were upgraded and then ran for 24 days of leaping clocks, with two switches. With 101 cards, each backup settled between 104 and 306 rows, and both restored every value with the source's `since`.

The seeded test doesn't run the real judge, and has one log for all shards. So it can't show a shard that lags behind another in its carrying.

### Seven fresh seeds

Of about 4,870 seeds from 300000 on, seven failed. We first sorted them by how they failed, and expected two causes. There were four, and two were the test's.

| seeds | what happened | what was wrong |
| --- | --- | --- |
| 301390, 302106, 303911 | A region stepped down with an open gap, which its source's backup closed without the events | [The restore](bugs/0.6-seeds-1-region-steps-down-with-an-open-gap.md) |
| 300759 | A carried maximum of 906 lost to a copy of 446, which a lost region brought back. The key had forgotten 690 | We blamed the oracle, since a real shard flags that key as `correcting`. The second reader rejected our excuse, and the test now plays the hidden twin. **This seed still fails**, and rightly: its region hasn't finished the upgrade, so [carrying the correction ends the flag](bugs/0.6-last-1-returning-region-lifts-a-corrected-maximums-flag.md) |
| 301956 | A standby's backup brought a second row of a carried loser. The played judge went by that row alone, and let the event go. The loser then came back once more | The played judge. For a `max`, the real one already let only a carried row stand for a carried one |
| 302818, 304934 | A lost region had carried the winner for other features, without a field that a new one reads. The new feature counted the loser, and was flagged until `accept-loss` | The oracle. It excused only copies of which no row had come back. It now also excuses one within the gap whose rows all lack such a field, for that feature alone |

We read what the real shards do in `judge.pick` and in `record/read.go`, and didn't replay these histories on them.
That reading showed that the real judge had [the played one's mistake](bugs/0.6-seeds-2-carried-loser-is-let-go-once-loaded-again.md) for a `last_seen`, which the seeded test doesn't have.

## Left

- A backup grows for a longest window after each filling. A cluster that moves keys more often than that never drops a part.
- A switch before the proof leaves a true but later `since`, until the former region is active again or the history is imported.
- An event that reaches its key's shard long after its home may be missing from a backup until it is carried.
