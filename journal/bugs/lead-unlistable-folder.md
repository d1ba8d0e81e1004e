# A folder that can't be listed is never made again (open)

**Found by** a tester, by reading. It was shown in the simulator, and not on real processes.

**How it shows.** With `EIO` from listing a replica's `views` or `log`, the replica is still out of service a minute after its node starts. It comes back once the folder can be listed.

**Cause.** `vfs.OS.List` doesn't call such an error damage, so no repair is planned.

**Why that isn't all.** By reading, calling it damage is no fix alone. The repair removes `views`, which needs the same listing. A log is set aside by a rename, which would work,
but can then never be removed: each sweep of an erasure would fail on it, at the cost of the replica's proof, and so would the next setting aside.
A fix has to rename the folder to a name of its own, and to keep erasures unfinished while it is there, since it may have their hashes.

**Test.** `sim.KnownBugAFolderThatCannotBeListedIsNotMadeAgain`.
