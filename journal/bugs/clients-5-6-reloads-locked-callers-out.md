# clients-5, clients-6: renewed or bad credentials locked callers out

**Found by** an earlier tester on real processes. The empty `tokens` was a later tester's lead.

| how it showed | cause | fix |
| --- | --- | --- |
| after the documented renewal, handshakes for a `--hosts` name failed | names came only from that run's flags | a certificate keeps the names of the one that it replaces |
| nodes loaded a certificate of another authority, or an expired one | only the key and the common name were checked | it is verified against `ca.pem`, for both uses |
| a `tokens` caught empty while it was copied revoked everybody | an empty table is valid | a reload keeps the old tokens if the file has none and doesn't end a line |

The stricter check would have let an expired certificate hold up every revocation, as both were one step. So tokens now reload by themselves.

**Cost.** A node doesn't start with such a certificate. Revoking the last token takes a file with a line of comment. A file that is cut exactly between two lines can't be told from a revocation.

**Tests.** `security.RenewingKeepsHostNames`, `security.ACertificateThatNobodyWouldAcceptIsNotLoadedAndHoldsUpNoRevocation`, `security.ATokensFileThatIsBeingCopiedLocksNobodyOut`. Both scripts pass.
