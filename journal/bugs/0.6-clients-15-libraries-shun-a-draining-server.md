# A library refused every call while its proxy drained

**Found by** the test of the clients, on 0.6.

**How it showed.** In the four seconds after SIGTERM, a proxy stored all 164 bare calls, and the library refused 162 of 164.

**Cause.** A draining server ends a connection with its first reply. That was always the reply to the greeting, so the address counted as down.

**Fix.** Such a greeting marks the address as draining. Calls then prefer another, and otherwise each is the first request on its own connection.
We didn't keep silent spare connections instead, since a stopping server waits for those.

**Cost.** Each such call pays for a handshake.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A draining server is used while it serves, unless another is well".
