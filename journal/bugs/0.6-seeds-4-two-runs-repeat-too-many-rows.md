# Two simulated runs repeat over a quarter of their rows (open)

**Found by** the search of 30 seeds of each kind, once [the bound on repeats](../logging-once.md#the-invariant) had met the other fixes.

**How it shows.** Seed 22 of `reshardrisks` ends with 9,391 rows where 7,084 would do, and seed 24 of `segments3` with 916 where 716 would. The first had passed with that fix alone. Both keep every other promise. Over all 30 seeds, their kinds repeat 2.4% and 0.7% of their rows.

**Causes.** We listed each repeated row, and each offer with the way that it was sieved. Both runs met a case in which the sieve stands back on purpose.

| run | its repeats | why they were logged |
| --- | --- | --- |
| seed 22 | 2,254 of 2,307 are on one new shard | That shard skimmed while it was sent its keys, and a look would end the skim. So 173 of the 319 KB that it was sent weren't sieved. Several of a giver's rows can come to the same slim row, and each was logged |
| seed 24 | All 200 are slim rows of the last backfill, for events two hours past the retention | The clocks had leapt during that backfill. The sieve trusts no copy from before the retention, since a peer may have let it go. So equal slim rows were all logged |

A later search found two more, with the same causes. Seed 7100051 of `demoted5` has 514 of its 528 repeats on a new shard that skimmed. All 224 of seed 7100045 of `segments3` are past the retention.

The second cause is nearly harmless, since those rows are due to expire. The first can happen whenever a shard is added on idle nodes after earlier moves, backfills or risks, and lasts until its events expire.

**Not fixed.** Sieving a skimming shard would slow every growth of an idle cluster. Comparing only the rows of one step would be cheap, but it is one more rule that leaves rows out, and it came too late for this release.

**Test.** `sieve.KnownBugEqualRowsOfOneOfferAreAllLogged` shows both causes on the sieve alone.
The first two runs were an expected failure for a while. Later changes left the causes alone, yet all four runs then kept the bound, presumably since their draws had shifted. After the last fixes, seed 13 of `regroupreshard` had 2,689 rows where 1,881 would do. It adds shards and its clocks leap, but we didn't trace it. `sim.KnownBugSomeRunsRepeatOverAQuarterOfTheirRows` now has that run, which must keep every other promise. Any change that shifts the draws can move the failure to another seed.
We tried to stage a new shard that skims while it is sent equal rows, with up to 24,000 rows, and got no repeat.

Seed 7100105 of `revisions3` later ended with 2,291 rows where 1,516 would do, on `a9a950c7`. We didn't trace that one.
