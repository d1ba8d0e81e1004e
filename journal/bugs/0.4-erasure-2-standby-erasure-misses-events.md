# erasure-2: an erasure on a lagging standby missed an event that was dated ahead

**Found by** the test of erasure, on real processes.

**How it showed.** With the restore paused, the source stored an event dated 10 s ahead. `erase --wait` on the standby exited 0, and the event kept its card in both regions.

**Cause.** The search for such events read only the standby's own logs. A cluster that had just been promoted by force had the same hole.

**Fix.** The erasure first waits until the cluster has all that was acknowledged before the request. If it still hasn't once no such event can be dated any later, [a second tombstone covers that time](../what-an-erasure-covers.md).

**Cost.** On a standby whose restore doesn't run, or within a minute of a forced promotion, the command takes up to 65 s. The first tombstone is in effect as soon as before.

**Tests.** `admin.AnErasureOnAStandbyCoversWhatItHadYetToRestore` and `admin.AnErasureCoversWhatALostRegionMayHaveDatedAhead` failed before.
