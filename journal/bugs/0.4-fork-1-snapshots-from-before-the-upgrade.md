# A resume from snapshots of 0.4 went unnoticed

**Found by** the test of [named resumes](../two-histories.md), which caused it for observers. A count stayed `ok` 2 for 10.

**Cause.** The newer history's list began at its upgrade, which was after the snapshots ended. So it said nothing of the short resume's place.

**Fix.** A state from 0.4 gets its list from the log, where each founding begins a term. If the log has expired that far, an observer's word still counts:
a node lists a resume that it took part in, so its word without one is of another history.

We weighed comparing the resume's time with the upgrade's. A fast clock would then have made sound logs pass for diverged.

**Cost.** The first starts after an upgrade read one entry for each term, up to 1,024.

**Left,** from reading. A newer disk is told apart only by terms if its log had expired past the snapshots before the upgrade.

**Tests.** `sim.ANewerDiskIsToldFromCopiesThatListedNoResumes` and `sim.ALateObserverIsHeardThoughItsWordListsNoResumesThatFarBack` failed before. `sim.ANodeThatDroppedItsListOfResumesShowsNoLoss` guards the other side.
