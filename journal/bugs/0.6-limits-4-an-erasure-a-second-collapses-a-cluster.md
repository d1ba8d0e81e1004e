# One erasure a second got most of a moderate load refused (open)

**Found by** the test of the limits. Three nodes of one core took half of their capacity, and one unknown card was erased each second. `ok` fell to 11 to 31%. At ten a second, every answer also had a value flagged `erasing`, and only 134 of 339 erasures were in effect after 20 s.

**Causes.** None of these went by what an erasure changes.

1. Until a search or the amendment had ended, each read of a distinct count looked for the members of every pending tombstone. The search began only past 16.
2. Each log entry of tombstones held the stream while the older copies of all recent rows were sought, and the next entry extended the hold.
3. Each search read all of the log that wasn't packed yet, also the one that each command makes for missed events.
4. Each waiting command asked every node for its status five times a second.

**Fix.** Replicas search for every tombstone before it is logged, in rounds a second apart. Older copies are sought only on the keys that the search has found. The latest entries get an index in RAM, and a node's commands share their polls.
[The options and numbers](../erasures-in-rounds.md) have a page of their own.

A fifth cause showed later. Amendments that followed each other [counted every row twice](../erasures-in-rounds.md#amendments-that-follow-each-other), so each took longer than the last. They now count it once.
A sixth was each command's own search for missed events, once the index in RAM was full. A node's commands now search together.

**What is left.** The script's load takes nine tenths of each core without any erasure, so it passes or fails with the host's other work. At half of that load and ten erasures a second, 98% to 100% were `ok`, and an erasure took up to 25 s. Rows are still counted twice if the erased identifiers were in use just before. `counters.KnownBugSteadyErasuresOfCardsInUseHaveRowsCountedTwice` shows that.

**Cost.** An erasure takes effect up to about two seconds later. On a large log, more than four at once wait for the search.

**Tests.** `sim.RuleTenErasuresASecondTakeEffectInARoundASecond`, `sim.RuleOnlyAFewErasuresTakeEffectWithoutASearch`, `counters.AnErasureSeeksTheOlderCopiesOfOnlyTheKeysThatItChanges`, `files.ASearchReadsOnlyTheEntriesThatAreNewOrMayHaveItsKeys` and `admin.ErasuresThatAreUnderWayTogetherShareTheirPolls`.
No property test had searched ahead of an erasure, so `counters.EveryReadAgreesWithARecountWhenErasuresAreForeseen` now does.
`counters.AmendmentsThatFollowEachOtherCountEachRowOnce` shows the fifth cause, and `counters.EveryReadAgreesWithARecountWhileErasuresKeepComing` checks its fix. That passed 1,600 seeds, and its first 100 spare runs in the new way 45 times.
`admin.ErasuresThatAreUnderWayTogetherShareTheirSearches` and `admin.ASharedSearchShowsEachErasureOnlyTheEventsThatItMissed` are for the sixth.
