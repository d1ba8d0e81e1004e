# A read through a cut-off node said that a new feature was `absent`

**Found by** the test of the ways in, on 0.6.

**How it showed.** A node missed the adding of a feature, and then had no majority. A library's read through it gave `no_majority` for the old feature, and `absent` for the new one, which was 1.

**Cause.** A read was in doubt only if it had the warning `features`, which a node adds only to an empty reply.

**Fix.** In all three libraries, a read is also in doubt if a fault has flagged any of its values or windows. What it lacks is then `unconfirmed`.

**Cost.** During such a fault, a feature that truly doesn't apply is `unconfirmed` too.

**Test.** `clients.EveryLibraryPassesTheSharedCases`, in the case "Replies may come in pieces, or not be Velocity's".
