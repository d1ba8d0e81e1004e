# A returning region's carried copy makes a lifetime `max` `ok` and too low

**Open.** Found by the second reader of a changed oracle, on real processes, in four runs. The controls passed. Release 0.6 wasn't tried.

**How it shows.** London stores a payment of 446 after its last backup, and is lost. Dublin is promoted, and gets a differing copy of it with 906, and another payment of 690.
Six days later, with a longest window of a day, London returns and Dublin restores its backup. London's copy wins, and Dublin's maximum is `ok` at 446. It should be 690, or `correcting`. The audit passes.

**Cause.** Dublin carries 906 and forgets 690. Only the feature's hidden twin remembers that bound, and it ranks an id's carried copies as usual. So the flag lasts only if the winner is logged as `velocity:kept:`.
London never saw the loser, and logs its winner as `velocity:carried:`. In Dublin that displaces 906 in the twin too. A cluster that hasn't finished its upgrade carries its own corrections in the same way, with the same result.

**A wrong guess.** Seed 300759 of `backup.APairOfRegionsHasEveryEventOfALifetimeSinceItsSince` shows the second form. We took it for a mistake of the oracle, and excused it. That excuse is gone, and the seed fails again.

**What to try.** No fix has been tried. Let the twin count every carried copy, without ranking those of one id, and have the judge keep the most extreme. Or let a restore log a carried copy as `velocity:kept:` if the cluster has a more extreme one of its id.

**Test.** `counters.KnownBugAnotherRegionsCarriedCopyLiftsACorrectedMaximumsFlag`.
