# s4-erase-1: a replay that was recalled under an old map undid a later erasure

**Found by** a tester of erasure, on real processes, from a lead of ours that had gone untried.

**How it showed.** An email was erased, and its owner came back with 20 logins. While one node was paused, her device was erased, and the logins were sent again to that node without `time`.
When it woke they were stored with the device, which read `ok` 20.

**Cause.** Replicas take a request's map version as proof that its rows were checked against that map's tombstones. A call that had no recall was reviewed when the map changed.
One that had begun a [recall](erased-event-returned-without-its-time.md) for the first erasure wasn't, and its write left under the new version.

**Fix.** A recall holds only for the tombstones that it began with. Under others it begins again, before a retry and before the write that follows its last answer.

We thought of keeping the times that the shards had given, and judging those again. A recall may end before every shard has answered, so that would have needed a second way to go on.

**Cost.** One more round trip for such a call, if an erasure comes while it is under way.

**Test.** `sim.ARecallBeginsAgainWhenItsMapGainsATombstone` failed before.
