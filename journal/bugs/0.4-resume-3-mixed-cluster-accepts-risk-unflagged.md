# In a mixed cluster, an accepted risk flagged nothing

**Found by** the test of resumes. The survivor ran 0.4, and the count was `ok` 5 for 15 events, also through a node of 0.5.

**Cause.** Only the control shard's leader recorded a loss, as it granted the shard's request, and 0.4 records none.

**Fix.** The definitions name the requests that they grant, and a request's id shows whether it is of a resume. A control seat that sees a new one of those without a loss proposes a map with one, for every key and of any age.
It goes by the change between two maps. One map alone would also flag a risk that was accepted long before the upgrade.

**Left.** The proposal races the shard's return to service, and takes a control seat that runs 0.5 at the time.

**Test.** `sim.TestALossThatAnEarlierReleaseGrantedIsFlagged`.
