# With many groups, a node that returns can take four times its `--memory`

**Still open.** No fix was tried, since lost data and wrong answers came first.

**Found by** the test of limits, in release 0.6.

**How it showed.** Three nodes of 256 MiB counted 60 groups. One was down while 100,000 events were stored and an identifier was erased. It came back at 885 and 1,065 MiB, and at 216 without the erasure.

**Cause.** Proven by heap profiles. A tombstone ends a skim at once, and `touchedBy` then makes every record of all unstreamed rows. Those rows are bounded by their bytes, though each made 120 records.

**Left to try.** Bound skimmed rows by the records that they make, or let the stream take them first.

**Test.** `counters.KnownBugAnErasureMakesTheRecordsOfAllSkimmedRowsAtOnce`, which is expected to fail. It shows the erasure's form only.
