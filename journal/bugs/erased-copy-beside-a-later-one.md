# The reply to an erased copy counted its id twice

**Found** by the independent check, while 100,000 cards that were in use were erased. It also shows on an idle cluster: erase a card, send an id with it, and send that id again dated before the erasure. The last reply was `ok` 2, and a read 1.

**Cause.** An erased copy is stored on no key, so it is part of no event there, and its reply always added it to the key's figures. Those may hold a later copy of the same id. The property test's recount had the same rule, so it agreed.

| option | outcome |
| --- | --- |
| Judge erased copies against their key's later ones | Not built. It gives an exact value, but every path would have to keep copies that count nowhere, for the sake of a rare reply |
| Flag only if the id has other copies | Not built. A copy that is counted between the verdict and the reading would be missed |
| **Flag the features in whose windows the erased key has any event** | Chosen. A replay of an erased event is rare, and reads stay exact |

`counters.AnErasedCopyIsNotAddedToALaterCopyOfItsID` failed before the fix. The recount now takes the later copy for the same event.
