# s1-clients-2: adding a caller brought a revoked token back

**Found by** a tester, who followed docs/security.md to the letter.

**Cause.** The manual revoked a token on the nodes, and added callers in the authority's folder, whose `tokens` still had the line and was then copied over the nodes'.

**Fix.** The procedure: every change is made beside `ca.key`, and copied from there. The file's first line says so too, and a node logs whom each reload adds or revokes.

**Not done.** Nodes could remember revoked digests. But a wrong or half-copied file would then revoke good tokens for ever, and an emptied node would forget. So the former steps, which the tester's script takes, still bring the token back, now with a line in the log.

**Test.** `server.TheLogNamesATokenThatIsRevokedOrComesBack`.
