# K35: a `client-read` token obtains the hashing secret (open)

**Found** in the list of known bugs. The welcome that answers such a token's first hello holds the secret.

**Cause.** The Go client hashes identifiers itself, to find their shards and to ask the replicas directly. A read needs the same hashes as a write.

**Can it end without a new way of calling the cluster?** No. We built none of these:

| option | outcome |
| --- | --- |
| A node hashes for the client | That is a new call, and a hop before each read. It also hashes guesses for whoever asks, though at a rate that a node could see |
| A second secret for readers | It must give the hashes that are stored, so it tests guesses just as well |
| Drop the role | Readers in Go would need `client`, which has the secret and also writes |

The role `read` already is the first option: it reads over HTTP or gRPC, and never gets the secret.

**Test.** `server.AClientThatOnlyReadsIsNotGivenTheSecret` is expected to fail.
