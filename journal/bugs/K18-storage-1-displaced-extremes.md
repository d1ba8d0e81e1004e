# K18 and storage-1: an extreme keeps a displaced copy, and its recount fills the RAM

**Found:** K18 in the list of known bugs, and storage-1 by an earlier tester. **Both fixed.**

**How they showed.** One id was sent with 500 and then with 5. The card read sum 5 and max 500, both `ok`, until the next recompute.
On a key with 1.6 million events, that recompute took every replica from 100 MiB to over 450 with `--memory 256MiB`, and again after each restart.

**Cause.** A bucket kept one value, from which nothing can be taken back. So the record ignored the undo, and the recompute read the bucket again: it cloned every row of the key, and put them all in an id index.

| option | why not |
| --- | --- |
| Have the key wait for a recount | That may read a month of the log. The key's counts would wait too, and so would the stream, until the replica declined all writes |
| Flag the feature after every displacement | One ordinary correction would make it `unavailable` for half a minute |
| Keep every value | A record would grow with its key's events |

**Fix.** A bucket ranks its three best values, and knows whether it has others. Taking one back moves the next up, in a resident record and in a run alike, so one correction is exact at once and reads only its own id's entries.
A bucket that loses all three keeps a bound. A read is `unavailable` (`correcting`) only if that bound beats everything else in the window. The recompute then ranks the bucket from the log:
it holds 32,768 copies at a time, and asks of only the best whether they count. A run that takes a copy out of an earlier one states the whole bucket anew, so records still add up in one direction.

The audit can now compare resident extremes while there are provisional runs, which it had to skip.

**What went wrong on the way.** Applying a fold's undos to its own ranking would depend on the order of the rows, and wear the ranking down for nothing. So a copy that is displaced within a fold is still left out,
and what is in the earlier runs is found by the balance of each id's verdicts.

**Cost.** Up to two more values in each bucket of an extreme, which every touch of the key decodes. With four extremes beside the reference features, at 5,000 events a second for 30 s,
each of three nodes took 18 to 19 s of CPU before and after, in one run each. Run format 3, a fifth mask in a reply's figures, and a new reason.
The tester's scene now stays at 97 MiB. With the three largest amounts corrected, it read `correcting` for 7 s at `--recompute-every 6s`, and stayed at 98 MiB.

**Tests.** These failed before: `counters.EveryKindMovesToTheWinningCopyAtOnce`, `AProvisionalRunTakesADisplacedCopyOutOfAnExtreme`, `AnExtremeThatHasLostAllItsRankedCopiesIsUnsureUntilTheRecompute`,
`OneCorrectedAmountReadsNoMoreOfABusyKeyThanItsOwnEntry`, and `RecountingABusyKeysExtremeHoldsFewOfItsEvents`, whose heap grew by 50 MiB. The first two used to assert the displaced value.
The property test's oracle no longer allows one, and 4,000 seeds passed.
