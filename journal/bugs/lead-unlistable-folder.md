# A folder that can't be listed was never made again

**Found by** a tester, by reading. It was shown in the simulator, and not on real processes.

**How it showed.** With `EIO` from listing a replica's `views` or `log`, the replica was still out of service a minute after its node started.

**Cause.** `vfs.OS.List` didn't call such an error damage, so no repair was planned. That alone was no fix: removing a folder needs the same listing,
and each sweep of an erasure would have failed on a log that was set aside, at the cost of the replica's proof.

**Fix.** The error is damage, and a folder that can't be removed for it is renamed to `NAME.unreadable-N`. A sweep tries to remove those every 10 s, and isn't recorded until they have gone, since they may have its hashes.

**Test.** `sim.AFolderThatCannotBeListedIsMadeAgain`.
