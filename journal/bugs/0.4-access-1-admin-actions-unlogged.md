# access-1: some admin actions left no line in the log

**Found by** the test of access, on real processes.

**How it showed.** Beside a backup, the same token read the whole log from another address, and no node logged that address. `velocity init` wasn't logged either.

**Cause.** Repeated transfer requests were told apart by caller, method and path, but not by host. `init` and `erasures/hurry` passed for routine, as did the nodes' own routes when a token called them.

**Fix.** All of those are logged once in 10 s for each caller, host, method and path, and the line says so. Only reports of the cluster's state, and steps that a node takes for a logged action, stay at the debug level.
Without TLS a node can't be told from another caller, so such steps aren't logged there.

**Cost.** A few more lines.

**Test.** `server.ARepeatedActionIsLoggedForEachHost` failed before.
