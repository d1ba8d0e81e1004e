# Each longer window multiplied a pair's rows

**Found by** the test of the operator's tools, on real processes. No release had it.

**How it showed.** After four longer windows, 1,000 old events were 55,000 rows in one region and 221,000 in the other. No count was wrong.

**Cause.** A rewind turned off [the rule against repeats](../circling-events.md), so each region loaded every copy that the other's backup had.

**Fix.** Of the events that a rewind has it load again, a pass keeps only the backup's first copy. The same run now ends with 9,000 and 7,000 rows.

**Cost.** Each change still adds a copy or two of those events, since a restore can't tell which a log has let go. Such a pass reads their parts at least twice, which wasn't measured.

**Test.** `backup.LongerWindowsDoNotMultiplyAPairsEvents`.
