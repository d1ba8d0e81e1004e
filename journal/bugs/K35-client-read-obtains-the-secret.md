# K35: a `client-read` token obtains the hashing secret

**Found** in the list of known bugs. The welcome that answers such a token's first hello holds the secret.

**Cause.** The Go client hashes identifiers itself, to find their shards and to ask the replicas directly. A read needs the same hashes as a write.

**Can it end without a new way of calling the cluster? No.** A replica finds a key only by its stored hash, so for each read either the client or a node computes that hash.

1. If the client does, from what it was given beforehand, then it can do so for any identifier, and unseen. That is all that the secret is good for. So it makes no difference what the client is given: a derived secret, or a reader's own, tests guesses just as well.
2. If a node does, the client must send it the identifier, or a blinded form of it, before it even knows the shard. The link has no such message, so that is a new call.

We built none of these:

| option | outcome |
| --- | --- |
| A node hashes for the client, over the link | A new call, and a round trip before each read. It also hashes guesses for whoever asks, though at a rate that a node could see |
| The Go client sends a reader's calls to the existing HTTP or gRPC API | New to the client, if not to the nodes. It breaks four things that the client documents: identifiers are hashed before they leave the process, an answer takes one round trip, it depends on no one node, and a started call doesn't allocate |
| Blinded hashing, so that the node sees no identifier | A new call too, and it needs another hash function. Stored hashes can't be converted, since the identifiers are gone |
| Drop the role | Readers in Go would need `client`, which has the secret and also writes |

The role `read` already is the second option without the Go client: it reads over HTTP or gRPC, and never gets the secret.

**Test.** `server.AClientThatOnlyReadsIsNotGivenTheSecret` showed it.

**Since fixed.** That role no longer gets the secret, and the test passes.
