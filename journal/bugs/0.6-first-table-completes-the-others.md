# The first of several tables completed the history of all

**Found by** reading the manual: tables that need different options can't share one `import`.

**How it showed.** A cluster awaited its history, or had been given two new event types. `import --complete` of the payments' table made the features of logins `ok` and 0, until their own table was loaded.

**Cause.** `--complete` closed the gaps of every type, also of one that its files had no row of.

**Fix.** A type keeps its gap if the files have no row of it, and the cluster has none of its earlier history: the gap ends at the founding, or at the type's declaration. The command names the features that still wait. An export speaks for all types, as before.

**What was left.** Other gaps, such as the minutes after a backup or an accepted risk, still close for all types. A rare type often has no event in so short a time, and to keep its gap would send most recoveries to `accept-loss`. A lifetime feature needs no flag here, since its `since` stays at the founding.

**Cost.** A type that has no history at all now needs `accept-loss`, or the wait for its windows.

**Tests.** `importer.AnAwaitedHistoryIsCompletedOneTableAtATime` and `importer.TheHistoryOfNewTypesIsCompletedOneTableAtATime`.
