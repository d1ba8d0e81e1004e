# One refusal failed a proxy's other calls

**Fixed.**

**Found by** a tester, behind Traefik. With 250 gRPC calls at once on a node of 256 MiB, over a thousand in 4 s failed as `UNKNOWN`, which callers don't retry.

**Cause.** A refusal set `Connection: close`, which under HTTP/2 is a GOAWAY. The proxy failed the calls that it had just written to that connection, whoever sent them.
The refusal's body was JSON too, which grpc-js sometimes read as a message.

**Fix.** A refusal closes only an HTTP/1 connection, and a gRPC call gets `UNAVAILABLE` in headers alone. The case then gave only `OK` and `UNAVAILABLE`.

**Test.** `server.ARefusalLeavesASharedConnectionOpenAndSpeaksItsCallersProtocol` fails without the fix.
