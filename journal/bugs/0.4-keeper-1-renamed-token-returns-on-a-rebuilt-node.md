# A renamed token that was revoked came back on a rebuilt node

**Found by** the test of the operator's tools.

**How it showed.** A caller was renamed, and a node then lost its disk, or joined. The token was revoked. When a `tokens` with the former name came back, that node accepted it, and the others didn't.

**Cause.** A node [learned its peers' names](0.4-B40-emptied-node-revived-tokens.md) only for tokens that were revoked at its start. So it took the former name for a deliberate edit.

**Fix.** It keeps all the names that it hears of, and adds them to a token's history whenever it accepts that token. Adding them at once would revoke a token that its file has yet to get, and keep a new name from allowing a revoked one.

**Test.** `security.AnEmptiedNodeLearnsTheFormerNamesOfATokenThatIsRevokedLater` failed before.
