# erasure-2: an erasure on a lagging standby missed an event that was dated ahead

**Found by** the test of erasure, on real processes.

**How it showed.** With the restore paused, the source stored an event dated 10 s ahead. `erase --wait` on the standby exited 0, and the event kept its card in both regions.

**Cause.** The search for such events read only the standby's own logs. A cluster that had just been promoted by force had the same hole.

**Fix.** The erasure first waits until the cluster has all that was acknowledged before the request. If it still hasn't once no such event can be dated any later, [a second tombstone covers that time](../what-an-erasure-covers.md).

**Cost.** On a standby whose restore doesn't run, or within a minute of a forced promotion, the command takes up to 65 s. The first tombstone is in effect as soon as before.

**Tests.** `admin.AnErasureOnAStandbyCoversWhatItHadYetToRestore` and `admin.AnErasureCoversWhatALostRegionMayHaveDatedAhead` failed before.

## Replays that the active cluster took meanwhile

That left the seconds in which the tombstone travels. The active cluster took an undated replay for a new event, and no tombstone ever covered it.

**Fix.** From `upgrade finish` on, a position counts its backup's tombstones, so a standby reads in its source's backup how many of its own have arrived. An erasure there is in effect only then. It waits for the restore to pass that moment, and searches as usual.
Having the active cluster search when a tombstone arrives was rejected: it would erase new events after the command had returned.

**Cost.** The command took 7 s on a standby where it took 2 s, and takes a minute if the active cluster has stopped restoring. It then gives up waiting, since a standby whose source is lost must still be able to erase.

**Tests.** `admin.AnErasureOnAStandbyCoversTheReplaysThatItsSourceTookMeanwhile` and `backup.AStandbyLearnsWhenItsSourceHasItsErasures` failed before.

## Giving up passed for success

The command then exited 0, and only the node's log said that the active cluster lacked the erasure, and took replays for new events.

**Fix.** The erasure stays in effect, and the request fails. Two siblings fail too, which hadn't even been logged: a standby whose own restore has halted, and one whose backup the active cluster never restores.
A standby whose source was demoted, or that has restored nothing yet, has no active cluster to wait for.

**Tests.** `admin.AnErasureOnAStandbyFailsUnlessTheActiveClusterHasIt`, and on real processes `roundtrip.AnErasureOnAStandbySucceedsOnlyWhileTheActiveClusterRestoresIt`.
