# A second erasure didn't flag a key whose later copy was displaced

**Found by** the counters' property test, with few ids, many copies, revisions and frequent erasures. One of about 5,000 fresh seeds failed: 2001825.

**How it showed.** A device was erased twice. One event had a copy that was dated after the second erasure, and earlier ones that weren't. Until the second amendment the count was `ok` at 0, where it should have been 1 or flagged.

**Cause.** A read flags an erased key if its former record's newest time is after the erasure. The first amendment had made that record afresh. It adds up an id's changes, so a copy that was counted and then displaced left nothing, not even its time.

**Fix.** The amendment dates the key by each copy that it takes back.

**Cost.** One more edit for each such copy, in an amendment. No count changes, so replicas of both releases agree.

**Tests.** `counters.AnAmendmentDatesAKeyByItsDisplacedCopiesToo` has the seed, and `counters.EveryReadAgreesWithARecountAmidErasuresOfIDsWithManyCopies` keeps the search.
