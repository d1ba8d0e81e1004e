# Earlier retries use up an extreme's ranking

**Found by** the simulator, on seed 6100102 of `outranked3` at commit 8b3b4c65. One read of a `max` was `unavailable` (`correcting`) while no node was faulty. No value was wrong, and the key's next event ended it.

**Cause.** It needs no fault and no resharding. A bucket [ranks its three best values](K18-storage-1-displaced-extremes.md). The steps below are worked out from the run's story, for one bucket of one device. Each amount is a power of two, and is given by its exponent.

| step | ranking |
| --- | --- |
| The bucket has 0, 1, 3, 5, 6, 10 and 11 | 11, 10, 6 |
| An earlier copy takes 6 out of the window | 11, 10 |
| 19 arrives | 19, 11, 10 |
| An earlier copy takes 10 out of the window | 19, 11 |
| 11 is sent again, dated 343 ms earlier, in the same bucket | 19 |
| An earlier copy takes 19 out of the window | unsure |

The fifth step is the bug. The retry changes no figure, but it is applied as a removal and an addition. Once 11 is removed, the ranking knows only that the unranked values don't beat 19, so it can't take 11 back.
In the staged scene, two such retries let a single correction flag the value.

Seed 76000018 showed it again in 0.7, with one such retry and two real corrections.

**Fix.** A removal is cancelled against an equal addition in the same bucket. A resident record skips the pair. A fold leaves the earlier run's ranking alone, and the retry out of its own.
Such a run still names the key as displaced, so no replica vouches for it, and one of release 0.6 may write it otherwise. A fold still restates a lifetime's list, which is always counted again.

| passed over | why |
| --- | --- |
| Add the new copy before removing the old | By reading, it saves this run, but not the last value of a full ranking |
| Leave out both changes where one chain replaces another, in `ids` | One place serves both paths. But the fold and an erasure's tally match a removal with its addition by the exact time, so a later real correction would miss its addition |

The flag stays where three of the best events really leave a bucket. The manual allows that, and the simulator's check of `max` doesn't. So `outranked3` can still fail in this way on rare seeds. An exact excuse would count the attempts that have left the bucket.

**Tests.** `counters.EarlierRetriesUseUpNoPlaceInAnExtremesRanking`. The property tests' oracle no longer excuses a flag by such retries.
