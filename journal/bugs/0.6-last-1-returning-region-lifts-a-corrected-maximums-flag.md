# A returning region's carried copy made a lifetime `max` `ok` and too low

**Found by** the second reader of a changed oracle, on real processes, in four runs. The controls passed. Release 0.6 wasn't tried. This is fixed for rows that cluster version 4 carries.

**How it showed.** London stores a payment of 446 after its last backup, and is lost. Dublin is promoted, and gets a differing copy of it with 906, and another payment of 690.
Six days later, with a longest window of a day, London returns and Dublin restores its backup. London's copy wins, and Dublin's maximum was `ok` at 446. It should be 690, or `correcting`. The audit passed.

**Cause.** Dublin carries 906 and forgets 690. Only the feature's hidden twin remembers that bound, and it ranked an id's carried copies as usual. So the flag lasted only if the winner was logged as `velocity:kept:`.
London never saw the loser, and logged its winner as `velocity:carried:`. In Dublin that displaced 906 in the twin too. A cluster that hadn't finished its upgrade carried its own corrections in the same way, with the same result.

**A wrong guess.** Seed 300759 of `backup.APairOfRegionsHasEveryEventOfALifetimeSinceItsSince` shows the second form. We first took it for a mistake of the oracle, and excused it.

**Fix.** A row that is carried as a winner gets the prefix `velocity:bound:`. In the twin it outranks the other prefix, and of two such copies the more extreme counts. So no copy from anywhere can lower it.
Before `upgrade finish`, a shard that meets a correction stops carrying until the upgrade ends, and rescues no such row meanwhile.

| passed over | why |
| --- | --- |
| The twin ranks no carried copies | Release 0.6 carries a tip beside its payment after any backfill or move. Each such key would be flagged for good, also in a restored backup. And stored runs would no longer match their log |
| A restore logs the winner as `velocity:kept:` | It mends only Dublin. London has the winner first, and takes Dublin's word that it lacks nothing |
| The bound is a row with an id of its own | It doubles the rows of every `max` and `min` |
| Log `velocity:kept:` before the upgrade is finished | An import of 0.6 would take that id for another event, and count the mistaken amount |

**What the first version got wrong.** It made every winner firm.

- A shard that has given a key away goes on carrying its rows, and misses their corrections. When the key returned, its firm loser flagged a value that had been right. `sim.ALifetimesCorrectionHoldsWhenItsKeyReturns` found that.
- By reading, a tip can win in a feature whose filter leaves out its payment. A restore then counts that row in a feature without the filter, where it loses.

The first keeps the old prefix. So did the second, until [tags](0.6-late-1-added-lifetime-counts-a-carried-capture.md) kept every copy out of other features.

The first wait was only for a correction that had to be carried. In seed 7502048 of the seeded test, a backup brought the bound again, so its first row could expire unjudged, and the correction was then rescued. Now any copy of a corrected event holds up its stretch.

**Cost.** A standby that carries a mistaken amount before it has the correction now flags the key in the active region too. A log doesn't expire between a correction's turn and `upgrade finish`.
Describing a row takes one more test of a mask.

## Bounds with the old prefix

Such a bound could still be displaced by another region's carried copy. There were three kinds.

| kind | now |
| --- | --- |
| A copy that had lost in any other feature, since one prefix held for the whole row | It is carried as two rows with different tags: a firm one for the features in which it wins, and one for the rest |
| A mistaken amount that was already flagged when it was carried again. It counted as a loser, and so never became firm | It becomes firm |
| An amount that was last carried before `upgrade finish`. It is loose until it is carried again, which takes one longest window | A fold has it logged again as firm, if the winner comes over an hour after it |

No reading of 0.6's rows alone can mend the third. Take two logs:

1. A payment of 446 and its tip to 906, which 0.6 carried together after a backfill. The maximum is 446.
2. A copy of 906 that one region carried, and the payment of 446 that the other did. The maximum is a forgotten 690.

Both hold the same two rows, and a restore or an import may bring them in any order. But the first two come together, and so the log's times tell them apart. Rows that come while keys move are exempt, since those have no order.

**What failed.** We built two more rules, and ran them on about 400 seeds that begin before the upgrade. Six then flagged a right value for good, so we took both out.

- Make a loose bound firm if it comes long *after* its winner. A tip that returns alone from a backup looks just the same.
- Have the judge apply both rules, so that they hold for a copy that came before `upgrade finish`. The id files don't list every copy of the winner, so a tip can seem older than its payment. A fold only needs the winner that they do list.

Without those, about 570 such seeds passed.

## Left

- The value is wrong for the seconds between the copy's arrival and the stream's next step.
- A region misses the flag if it gets the other's carried copy before `upgrade finish`.
- So does the region that had the right copy first, until the other's firm bound reaches it.
- A giver's rows never become firm.

**Tests.** `counters.AnotherRegionsCarriedCopyLeavesACorrectedMaximumFlagged`, `counters.ACorrectionBeforeTheEndOfAnUpgradeKeepsItsFlag`, `counters.ATipThatAFilterMakesTheWinnerStaysABound`, `counters.ABoundFromBeforeTheUpgradeIsFirmOnceItIsCarriedAgain` and the seeded `counters.ABoundOutlastsAnUpgradeAndTheCopiesOfOtherRegions`.
The old prefix has `counters.ACopyThatLosesInOneFeatureIsAFirmBoundInAnother`, `counters.ABoundThatFlagsAMaximumIsFirmOnceItIsCarriedAgain`, `counters.ABoundFromBeforeTheUpgradeOutlastsACopyThatWasCarriedWithoutIt` and `counters.ATipThatIsRestoredBeforeItsPaymentFlagsNothing`.
`counters.KnownBugARegionsCopyLiftsTheFlagOfAMaximumThatWasCarriedBeforeTheUpgrade` shows what is left.

**A mistake of the test.** Three seeds failed an audit of the resident records. Days passed for their events, and almost no time for the host. So the id index still had a row in RAM that the log had lost, and took its return for a retry.
Real rows leave RAM after 15 s. The tests with late copies now let the host's clock run too.
