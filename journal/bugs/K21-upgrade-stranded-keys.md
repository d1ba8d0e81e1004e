# The upgrade stranded some emails and networks (K21)

**Found** in the list of known bugs, and shown on real processes by an earlier tester. Five logins with a decomposed accent, from a NAT64 address, read `ok` 0 after the upgrade, and an erasure left their hashes.

**Cause.** The second release changed the canonical form of those values. A hash can't be converted, and nothing recorded that a cluster had events under the former rule.

**Fix.** The definitions have a time before which events may have the former spellings. Stored definitions without it are an earlier release's, and count as reaching into the future until the control shard's leader dates them.
Backups carry the time, and a note from an earlier release stands for its own `as_of`. A request whose email or network hashes differently under the former rule has those features flagged until their windows have passed that time.
An erasure takes both hashes of an email. Nothing is counted or erased by the former network, which all hosts behind a translator shared.

**Wrong guess.** The first attempt recognised the first release by a cluster id of `0`, and the script still failed: that release has ids, and its map can't be told from the second's.
So every cluster from before this release is treated alike. That is right anyway, since one of the second release may have been upgraded or restored from the first.

**Cost.** Those rare keys are `unavailable` for one window after the upgrade, also in a cluster that never ran the first release, and neither `--complete` nor `accept-loss` ends that. An upgraded cluster scans each email once more.

**Still open.** A request in the plain spelling can't tell which other spellings were stored, so it reads `ok` without their events, and its erasure misses them. A read of a `distinct` count can't tell that it holds one email under two hashes.
Flagging every email and network would close this, by taking those features away from every upgraded cluster for up to 30 days.

**Tests.** `intake.ARespelledKeyIsFlaggedWhileItsWindowReachesBeforeTheUpgrade`, `compat.AnUpgradeFlagsTheKeysThatTheFirstReleaseHashedOtherwise` and `velocity.AnEmailThatTheFirstReleaseHashedOtherwiseIsFlaggedAndCanBeErased` fail without the fix.
`velocity.AnotherSpellingOfAnEmailFindsItsEventsFromTheFirstRelease` shows what is open.
