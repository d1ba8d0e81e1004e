# Damage in a segment's index of keys was never reported or mended

**Found by** the test of aged storage, on real processes.

**How it showed.** After a flipped bit in a page of keys, `explain` was right, nothing was logged, and the file stayed as it was.

**Cause.** A search fell back to the whole segment without a word.

**Fix.** It still falls back, so the read succeeds, but the log remembers the segment. The mender takes that up at its next tick, and writes it again from its own entries. Failing the search would have cost an answer that can be had.

**Cost.** The replica is unready until it has opened its files again, as for any damage. Like an entry, a page is checked only when it is read. A copy that inherits a bad page mends it alone.

**Test.** `shardlog.ADamagedIndexOfKeysIsReportedAndMended`.
