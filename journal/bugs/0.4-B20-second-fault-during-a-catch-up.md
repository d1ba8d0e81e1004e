# A second fault during a catch-up has writes refused

**Found by** [the measurements of a returning node](../returning.md#left).

**How it shows.** Three nodes (`--cores 2 --memory 512MiB`) and `velocity load --rate 30000` share four cores. Kill one for 20 s. A second after it starts again, pause another for 7 s.
In our run 52,760 writes were refused and 1,483 `unknown`, all as `overloaded`. The worst second had 9,419 `ok`, and all were before the pause ended. So it doesn't feed itself.
Before [a replica that is behind was spared needless work](0.4-B19-erase-waits-for-the-load.md#the-stall), and the other changes for overload, one run had 157,684 refused.

**Cause.** The returning replica skims, and is needed at once. It first folds the rows in its RAM, while every request waits. Then its keys are cold, and it still has the log to catch up on.

**Left open at first.** It could store and list frames without counting them, and leave the values to its peer. But a held write is counted at once everywhere else, and the end of a skim rests on that. It needs a design of its own, which we didn't attempt.

**Traced again,** with 141,230 refused. The replica took writes within a second, so the fold is the lesser cause. Its own log has none of them until it has applied all that it missed, which took 7 s on its one loop.
Those held writes filled its budget after 3 s, at about 90,000 rows, and the refusals followed. Reading values was under a tenth of its time, so leaving those to the peer would gain little.
What is left to try is to let go of a held write once the peer's log has committed it. The replica could then give no values, and serve no fetch of that write, until it has caught up.

**Fix.** The replica [stores without counting](../keeping-a-spare.md) after all. Reading values was cheap, but counting them ended the skim, and that made the catch-up slow enough for the budget to fill.

**Test.** `sim.AReplicaThatIsNeededWhileItCatchesUpStoresWithoutCounting`.
