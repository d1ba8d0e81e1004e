# One port, and who may use it

**One port.** `cluster.json`, a Helm chart and a firewall rule are all simpler with one address a node. The server reads four bytes and hands the
connection to `net/http`, to gRPC's own HTTP/2 transport or to a link, so nothing is added to a request. The alternative, gRPC's `ServeHTTP` behind
`net/http`, wasn't measured. The price is that HTTP/2 means gRPC: under TLS the server prefers HTTP/1.1, which curl and browsers accept and gRPC clients don't offer.

**Tokens for callers, certificates for nodes.** With client certificates for both, a caller and a node would differ only by a field. With tokens, no caller's
credential can pass for a node's, revoking is deleting a line, and every HTTP and gRPC library can send one. Nodes store only digests.

**The secret goes to callers.** The Go client must hash to route, so the handshake gives it the hashing secret. Having operators distribute it instead would
expose it just the same, and add a way to read zeros with the wrong one. At first any valid token got it, even the one that Prometheus holds.
Now only the roles `client`, `client-read` and `admin` may open a link. Roles had been a ladder, with which one new rung above `record` would have
ended the read-only Go client, so a role is now a set of permissions.

**Browsers.** Go's `http.CrossOriginProtection` lets GET through. An export or a CPU profile is a GET that does work even if the page can't read the reply,
so the same header check is applied to every method.

**Two ways to get a wrong answer from settings**, both found by reasoning and now tested:

- A node with an emptied folder and an edited feature file would build a map of version 1 that isn't the cluster's version 1, and nothing compared them. Now a
  starting node takes a running peer's map, and peers exchange a digest of theirs.
- Node ids follow the sorted names in `--peers`, so editing that list could give a node another's id. Now the data folder remembers its id, and a peer's hello
  carries its name.
