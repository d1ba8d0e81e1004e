# One hung greeting kept a library from an address for six seconds

**Found by** the test of the changes to callers, by reading, before 0.7.

**How it showed.** In the test, a server holds one greeting and answers all others. `connect` failed.

**Cause.** A library had one dial at a time, and gave it up only when its greeting was five seconds overdue.

**Fix.** A dial that has taken a second holds up no other, and the next one prefers another record of the name. The slow dial goes on, since a server that is only slow would otherwise never finish a handshake.

**Cost.** A silent address gets a new dial every 1 to 1.5 s, so a client has about six in flight to it.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A greeting that hangs holds up no other dial".
