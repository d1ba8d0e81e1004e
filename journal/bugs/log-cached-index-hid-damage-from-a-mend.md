# A cached index hid a log file's damage from its mend

**Found** when a change of timing made a scenario's random flip hit a file's index. With such flips staged, all of 8 seeds failed without that change.

**Cause.** The search for a damaged file's unreadable entries read each one through the cache of indexes, and found none. Writing the file again read the index from the disk, and failed. The replica then gave up its whole log, and copied a peer's. No event was lost.

**Fix.** The search reads the index from the disk too. All the file's entries are then fetched from a peer, or the log is copied as before if they are too many.

**Test.** `shardlog.AFileWhoseDamagedIndexIsStillCachedIsMended`.
