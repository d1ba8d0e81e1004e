# The upgrade stranded some emails and networks (K21)

**Found** in the list of known bugs, and shown on real processes by an earlier tester. Five logins with a decomposed accent, from a NAT64 address, read `ok` 0 after the upgrade, and an erasure left their hashes.

**Cause.** The second release changed the canonical form of those values. A hash can't be converted, and nothing recorded that a cluster had events under the former rule.

**Fix.** The definitions have a time before which events may have the former spellings. Stored definitions without it are an earlier release's, and count as reaching into the future until the control shard's leader dates them.
Backups carry the time, and a note from an earlier release stands for its own `as_of`. A request whose email or network hashes differently under the former rule has those features flagged until their windows have passed that time.
An erasure takes both hashes of an email. Nothing is counted or erased by the former network, which all hosts behind a translator shared.

**Wrong guess.** The first attempt recognised the first release by a cluster id of `0`, and the script still failed: that release has ids, and its map can't be told from the second's.
So every cluster from before this release is treated alike. That is right anyway, since one of the second release may have been upgraded or restored from the first.

**Cost.** Those rare keys are `unavailable` for one window after the upgrade, also in a cluster that never ran the first release, and neither `--complete` nor `accept-loss` ends that. An upgraded cluster scans each email once more.

**A second step.** The composed spelling of an accented email read `ok` 0 beside events that were stored decomposed. Plain use gives both, as keyboards differ. So every email beyond ASCII is now flagged in the same way.

**It was left open.** An ASCII email may have been stored with an invisible or full-width character, and an IPv4 network's host behind a translator. Such a request reads `ok` without those events, and an erasure misses any spelling that it isn't given.
A read of a `distinct` count can't tell that it holds one email under two hashes.

The value can't be made right. The log has a keyed hash that nothing ties to the plain spelling, and it looks the same if that login was a stranger's. So a rule that flags this value must flag every email.
We tried that. It is one line, and makes every email feature of every upgraded cluster `unavailable` for its whole window, also in clusters that never ran the first release: 24 hours with the reference features.
That outage is certain, and the events that it would cover were acknowledged under a rule that made them another key's. We left it out.

**Tests.** `intake.ARespelledKeyIsFlaggedWhileItsWindowReachesBeforeTheUpgrade`, `compat.AnUpgradeFlagsTheKeysThatTheFirstReleaseHashedOtherwise` and `velocity.AnEmailThatTheFirstReleaseHashedOtherwiseIsFlaggedAndCanBeErased` fail without the fix.
`velocity.AnASCIIEmailFindsItsOtherSpellingsFromTheFirstRelease` shows what is open.

**Since fixed.** [Such an email is now `stale`](upgrades-ascii-emails-were-ok-without-other-spellings.md), and that test has become an ordinary one.

**Since then** it is listed as a [limit](../../docs/limits.md).
