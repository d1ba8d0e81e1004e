# Restarts under new host names condemned whole folders

**Found by** the test of the core. Two nodes restarted seventeen times while the third was down, and the shard waited for `accept-risk`.

**Cause.** Each new host name added a home, and the list kept 16, so it dropped the one that the third node knew.

**Fix.** [Homes are gone](../promises-in-a-resume.md), and nothing reads the host's name.

**Test.** `sim.ManyMovesWhileTheThirdNodeIsDownCondemnNothing` fails on 0.4. On real processes the shard now serves with the right count.
