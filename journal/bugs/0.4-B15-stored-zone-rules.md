# B15: a calendar feature kept its zone's old rules, and `features diff` showed nothing

**Found by** a reading of the code against its sources.

**How it showed.** Definitions with Vancouver's former rules matched a file that was read with today's, so applying it did nothing.

**Cause.** Features were compared by their spelling, which has only the zone's name.

**Fix.** Two features count the same only if their calendars give the same offset at every time. The difference names the first day on which they part, and both offsets. Applying the file backfills the feature, like any other change.

We didn't have nodes take new rules by themselves: an upgrade would then make a feature unavailable unasked, and nodes of two releases would undo each other's change.

**Cost.** A correction of past years also shows as a change. A command and a node with different rules disagree on whether the file was applied, and the command says so.

**Test.** `feature.AChangeOfAZonesRulesChangesItsFeatures` failed before.
