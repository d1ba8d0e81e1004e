# A library failed most of each burst that followed ten quiet seconds

**Found by** the test of the changes to callers, before 0.7. Release 0.6 didn't have it.

**How it showed.** A warm Python client made 20 calls at once every 12 s, to a node 10 ms away, with a timeout of 50 ms. Only 11 to 27 of 60 were stored.

**Cause.** Two fixes met. All three libraries closed their idle connections after five to ten seconds, and made one dial at a time. So each burst began with two connections, and gained one in two round trips.

**Fix.** A library makes one dial at a time only to an address that is failing or stalled. It leaves idle connections to the server, which closes them after two minutes, or sooner if it is full. [The options](../libraries-connections-and-threads.md) have a page of their own.

**Cost.** A burst's connections stay for two minutes, as in 0.6, and each has a thread in Java. Calls that come just as a server stalls still dial at once, until a reply is late. The first burst after a failed dial waits for one good dial.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the cases "A burst opens its connections at once, and the next one finds them open" and "A stalled address gets one dial at a time".
