# A recent copy behind an erased one in the runs left a distinct count wrong

**Found by** the counters' property test, at seed 1201150. The code is as 0.5 has it.

**How it showed.** Between an erasure and its amendment, a device's distinct cards in a minute were 2 and unflagged, with 1 right. A staged variant read 0 for 1.

**Cause.** An id had two copies with different cards. The earlier was in a run, and the later in the tail that the runs lack. Erasing the earlier one's card lets the later one count.
The tail is counted anew after an erasure, but only on the keys of rows that have the erased identifier, and this row has none. So its key and its member kept their former figures, while the stream wrote the new ones.
A [trace](../erasure.md#a-copy-behind-an-erased-one) on the erased member flags such a key. Here only the resident record had that trace, since the stream no longer saw two rivals. An eviction or a reset dropped it.

**Fix.** The correction also looks up the older copies of each row of the tail that has a distinct member. One that has an erased identifier makes its key and the members of all its id's copies suspects, as a row of the tail does.

**Passed over.** Correcting every member that the tail has on a suspect key would miss the key that is no suspect, and would hold up a busy key while thousands of members are read.

**Cost.** One look-up in the id files for each such row, once for each batch of erasures, in the background. Not measured.

**Tests.** `counters.AResetCorrectsTheMemberOfACopyThatAnErasureLetsCount` and `counters.ACopyThatAnErasureLetsCountIsInItsKeyOnceTheErasedMemberIsEvicted` failed before.
