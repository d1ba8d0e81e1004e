# In a mixed cluster, an accepted risk flagged nothing

**Found by** the test of resumes. The survivor ran 0.4, and the count was `ok` 5 for 15 events, also through a node of 0.5.

**Cause.** Only the control shard's leader recorded a loss, as it granted the shard's request, and 0.4 records none.

**Fix.** The definitions name the requests that they grant, and a request's id shows whether it is of a resume. A control seat that sees a new one of those without a loss proposes a map with one, for every key and of any age.
It goes by the change between two maps. One map alone would also flag a risk that was accepted long before the upgrade.

At first that finding was only in RAM, so a restart lost it. The node now keeps the earlier map on disk until the loss is recorded. It also compares its stored map with one that a peer gives it as it starts.

**Left.** The proposal races the shard's return to service, and takes a control seat that runs 0.5 at the time.

**Tests.** `sim.TestALossThatAnEarlierReleaseGrantedIsFlagged` and `sim.ALossThatAnEarlierReleaseGrantedOutlastsRestarts` failed before.
