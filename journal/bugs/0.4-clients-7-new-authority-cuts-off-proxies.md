# A new certificate authority cut off running proxies

- **Found by** the test of clients: after the manual's steps, a proxy refused every event until it was restarted.
- **Cause.** It read `--ca` only at its start.
- **Fix.** It reads the file for each new connection, through the Go client's `CurrentTLS`. If the file can't be read, it warns and keeps the last authorities.
- **Not chosen.** Verifying in `tls.Config.VerifyConnection` needs no new option, but there the server's name is empty when it is an IP address.
- **Cost.** One read of a file for each dial.
- **Left.** `--token-file` is still read once, and the proxy still doesn't log why a dial failed.
- **Test.** `TestACallerTrustsTheAuthorityThatItsFileHasNow`.
