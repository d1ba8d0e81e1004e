# s4-erase-4: the last erasure may lack room for its second tombstone

**Found by** a tester of erasure, on real processes.

**How it shows.** With 7,999 tombstones, a card that has an event dated ahead is erased. The first tombstone is stored and the second refused, so that event keeps the card. The command exits 1, and now [says what is left](s3-last-2-three-small-finds.md).

**Why it stays.** Letting the second pass the limit would make a backup that no cluster can restore. Keeping room for it would refuse the 8,000th erasure although nearly all need one tombstone,
and a third tombstone or a second caller would meet the same edge. It ends with [the limit](K25-K26-K53-the-size-of-the-map.md).

**Test.** `admin.AnErasureThatHasNoRoomForItsSecondTombstoneSaysWhatIsLeft` holds the message, and the limit has its expected failure.

**Since then** the tombstones have left the map, and this bug and its test went with that limit.
