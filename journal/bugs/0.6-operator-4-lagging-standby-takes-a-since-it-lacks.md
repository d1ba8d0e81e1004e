# A standby that was behind took a `since` that its log didn't reach

**Found by** the test of the operator's tools, on real processes whose clocks leapt.

**How it showed.** The standby's restore was away for two days while the source added a lifetime `max`. After a switch it read `ok` 5 for 900.

**Cause.** The standby filled the feature from its own log, which had let the payment go, and then took the source's `since`. Only a longer retention made it load old events again.

**Fix.** So does any new lifetime feature.

**Cost.** A rewind used to make a region load its own old events back from the other for good, which with lifetimes is every carried copy and every imported history. It now skips those that it has logged since the rewind.

**Test.** `backup.AStandbyThatWasAwayLoadsANewLifetimesEventsAgain` fails on 0.6. `backup.AnImportAfterANewLifetimeDoesNotComeBackFromTheStandby` guards the cost.
