# A promotion that reported no mark could leave one

**Found by** a reading of the code. Working on it showed a worse sibling: a forced promotion that was killed after its mark, and run again, said that none was lost while it lacked its rival's events.

**Cause.** A write that timed out or lost its answer was taken for one that had failed. And the mark replaced the only record of the rival, so the second run saw just its own claim.

**Fix.** An unforced promotion waits for its write for as long as the store's call lasts, reads the mark back after an error, and otherwise says that it may be there. A mark keeps the one that it was forced `past`. A forced promotion whose write times out also keeps what it had read of its rival.

**Cost.** `promotion.json` has a new member, which release 0.4 ignores.

**Tests.** `backup.APromotionFindsItsMarkWhenTheStoresAnswerIsLost`, `backup.APromotionSaysThatItsMarkMayStillArrive` and `backup.AForcedPromotionThatWasKilledStillKnowsWhomItPassed` failed before.
