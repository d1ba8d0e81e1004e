# A library raised a mistake for an event that it had stored

**Found by** the test of the clients, on 0.6.

**How it showed.** The first send was stored and its reply lost. By the second send a chosen window had left its feature, and the call raised `invalid_window`.

**Cause.** Any send's mistake ended the call, in all three libraries.

**Fix.** A mistake is the result only if every other send was refused or never left. Otherwise the call waits for the other send, and returns its outcome.

**Cost.** A true mistake comes back as `unknown` if the first address is silent. It shows at the retry.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "A mistake is no error if the other send may have been stored".
