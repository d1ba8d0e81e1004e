# A late copy's reply went by the wrong copy while an erasure was corrected

**Found** by the counters' property test, at seed 1200005869 of `EveryLastValueAgreesWithARecount`, one of about 9,000 fresh ones. A distinct count was an `ok` 6 for 5. The directed test fails on 0.5 too.

**Cause.** A reply includes its event even if that lies before the window, as the copy that stands for it. Of an id with more than four copies, the id files list only those that decide.
When an erasure takes that copy's member or key, another decides, and only the amendment lists it. Until then the reply took a later copy, or the one that was being scored.

Reads find what an erasure may have changed by the records that the copies have dated. That covers every stored count. But those records expire with the windows, and this event was older.
So it took all of these: five or more copies of an id, another that is older than its key's windows, and an erasure that is still being corrected. Only that copy's own reply was wrong.
The seed had an erased member. Staging the same with an erased key gave a sum of 106 for 105.

| option | outcome |
| --- | --- |
| Flag any event from before the window while an erasure is unamended | Not built. It would flag keys that never had the identifier, which the manual doesn't allow |
| Keep the records for an id memory longer | Not built. Every key would pay for it, and a revision may be older still |
| **The verdict says so** | Chosen. The look-up brings the erased copy, so the index knows which features may go by another. They are `unavailable` (`erasing`) in that reply |

**Cost.** A comparison for each command. While an erasure is unamended, an id that is listed by name also has its identifiers looked up among the tombstones. Such ids' histories are read again when the unamended erasures change.

**Wrong guesses.** The first fix went by the index's newest erasures, and so flagged a row that had waited for its look-up since before one. The usual 100 seeds passed, and four of 290 fresh ones didn't. Each row now carries its own.

We expected plain reads to be wrong too, where a new copy is linked to its event only by an unlisted one. They are flagged already, since a member's trace lasts an id memory past the last copy.

**Test.** `counters.ALateCopyIsFlaggedWhileItsEventsWinnerIsErasedAndUnamended`, with a planted flaw for the member and one for the key.
