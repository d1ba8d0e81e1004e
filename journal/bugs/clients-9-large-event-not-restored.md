# A large event couldn't be restored from JSON Lines (clients-9)

**Found by** an earlier tester, through the Go client, with labels of control characters.

**Cause.** The import held an exported line to the 64 KiB of a request's body, but an escape takes six bytes.

**Fix.** An exported line has only the limit of any row, 1 MiB. The largest event, 64 labels of 1,024 control characters, takes under 400 KiB.
Refusing such events at the door would have left those that are stored already without a way back.

**Cost.** None.

**Test.** `importer.AnyEventThatIsAcknowledgedCanBeRestored`, which also takes odd ids, labels and field names through both formats.
Its first form passed without the fix: the one large event came out first, on the row with the note, which was already exempt.
