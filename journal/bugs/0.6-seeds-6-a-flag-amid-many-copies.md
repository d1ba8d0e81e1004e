# A reply amid many copies is flagged where the oracle sees no reason (open)

**Found by** a search of 500 fresh seeds of each of the counters' ten property tests. Seed 90000352 of the test with many copies failed. It fails on `c0a09d4e` too, and release 0.6 wasn't tried.

**How it shows.** One id has some thirty copies with differing cards, times and amounts, and two of its cards have been erased. Another copy is scored 45 days after its time, and one feature of its reply is flagged. No value is wrong.

**Cause.** Not traced. The oracle may be the one that is wrong, as it was for [the last such seed](0.6-seeds-3-a-reply-to-an-expired-event.md).

**Test.** `counters.KnownBugAReplyAmidManyCopiesIsFlaggedForNoReason`.
