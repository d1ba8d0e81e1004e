# A read error made a node forget its revoked tokens

**Found by** the test of disk faults. After one EIO at a start, an older `tokens` file revived a revoked token on that node.

**Cause.** Any error in reading `token-history` was only logged, and the file was then written over. The map had the same mistake, since EIO counts as damage.

**Fix.** The history has [two copies](../small-files.md), like the map. If neither can be read, and one may be sound, the node doesn't start, and says what to do.

**Cost.** One more small file. Two lasting bad sectors need an operator to delete both copies.

**Tests.** `server.ARevokedTokenStaysRevokedUntilItIsRenamed` now restarts with an unreadable history. That case and `sim.MapsThatCannotBeReadAreNotWrittenOver` failed before. On real processes all three nodes now answer 401.
