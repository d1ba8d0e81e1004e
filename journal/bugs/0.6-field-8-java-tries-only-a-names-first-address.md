# Java tried only the first record of a name

**Found by** the trial as a fraud team, on 0.6.

**How it showed.** Three nodes had one name. With the first record's node dead, 0 of 395 events were stored. Python did the same if that machine was silent.

**Cause.** Java's `InetSocketAddress` takes the first record. Python's dial was given up before it reached the second.

**Fix.** All three libraries choose the record themselves. A failed one goes to the back, and the next is dialled at once. A record has about a second to accept while another is left.

**Cost.** A record that has failed is used again only when the others have failed too.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "Each record of a name is tried".
