# A read that waited through an amendment counted an erased member

**Found by** the counters' property test, at seed 910950. Release 0.5 has it too.

**How it showed.** A device's count of distinct cards was 14 and unflagged, with 13 left after an erasure.

**Cause.** Until a key's resident record is corrected, a read is flagged because the erased member still has a record. The amended runs lack that record.
A write was waiting for a load when those runs were published. Its worker took them at once, and only then began the reset that corrects the residents, which first lets waiting touches end.
So the write met the old count and no erased member. Touches that wait were told of such a change only if their keys were listed, and here the keys had outgrown their list.

A sibling, by reasoning: with a list, the first batch's touches were told by the second command, and a worker's turn could end after the first.

**Fix.** With a list, the first command that has the amended runs tells the waiting touches of every listed key. Without one, the reset is that first command, so they end under the former runs.

**Passed over.** Flagging every waiting touch, or those whose keys pass the filter, would flag values that no erasure has touched.

**A wrong guess.** We first suspected that a recompute had dropped the member early. It waits for the amendment. Printing each suspect's record showed it vanish between two touches of one frame.

**Test.** `counters.AReadThatWaitsThroughAnAmendmentHasNoErasedMember` runs the seed, and failed before.
