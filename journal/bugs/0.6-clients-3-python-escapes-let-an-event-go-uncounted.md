# Spoiled fields could keep an event from counting

**Found by** the test of the clients, on 0.6.

**How it showed.** A payment with 1,000 emoji in each of six fields raised `too_large`, and its card stayed at 0.

**Cause.** The libraries shortened values by characters, while the server's limit is in bytes, and JSON's escapes take up to twelve bytes for one character.

**Fix.** All three measure a value in bytes. That isn't enough, since eleven valid values of control characters also pass 64 KiB. So if a body is still too large, its bad values and then its longest ones are sent as `[]`, until it fits.

**Cost.** Such a valid value is lost, with a warning. Before, the whole event was.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "Hostile text stays text".
