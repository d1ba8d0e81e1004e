# A repeated `erase` returned while the first one's tombstone still took new events

**Found by** the record of clients' requests under faults. Release 0.5 has it too.

**How it showed.** An event was dated 50 s ahead, so `erase` dated its tombstone as far ahead, and waited. It was stopped and repeated, as the manual says.
The second run found nothing missed, and exited 0 at once. Three new events of that card then read `ok` 0, for good.

**Cause.** The command waited only for the time of its own tombstones.

**Fix.** It waits for, and reports, the latest time of any tombstone of the same identifiers, in the same field or in all.
Waiting for the latest of all tombstones would have been simpler, but one event that is dated ahead would then hold up everybody's erasures for a minute.

**Cost.** It reads the pages of tombstones that are dated after its own, which are usually none.

**Test.** `admin.ARepeatedErasureOutlastsTheTombstoneOfTheFirst`.
