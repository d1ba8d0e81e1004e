# A key with only new events of an erased member was flagged

**Found by** the fault test, in CI on a crowded machine. Just after `erase device=...` had returned, eight writes had a `same: device` flagged `erasing`. The manual flags only a feature that had counted the identifier before.

**Cause.** A read flagged a `same` whose list had the erased member, whatever that event's time. And the search for the keys with an erased member took every row that had the identifier.
But an event that is dated after the tombstone keeps its member, so its key needs no correction. It showed only while an amendment was slow. A unit test confirmed that this happens; that it was that run's cause is our reading of its report.

**Fix.** Both go by the event's time.

**What is left.** A `distinct` count's member record doesn't say when its first event was. So a replica that has yet to search, as just after a restart, still flags a count whose only such event is new.

**Test.** `counters.AKeyWithOnlyNewEventsOfAnErasedMemberIsNotFlagged`.
