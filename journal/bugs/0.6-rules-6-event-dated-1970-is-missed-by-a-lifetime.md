# A lifetime missed an event that is dated exactly 1970

**Found by** the test of the counting rules.

**How it showed.** A key's only event was imported with the time zero. Its lifetime `max` was `ok` and `null`, until the key had a second event or the row was carried.

**Cause.** `Shape.Before` took the time zero for "no event", because two callers passed it the newest time of a record that may be empty. The third caller passes the time of a record's single event.

**Fix.** Zero is an ordinary time in `Before`. The other two callers ask `Shape.Reaching`, and only about erased keys and members, where no event of 1970 can count. Nothing that is stored changes.

**A wrong guess.** `Reaching` first went by the record's length. But a resident key without events has a record with the time zero, and the test saw it flagged for no reason.

**Cost.** None: a read has one comparison fewer.

**Test.** `counters.ALifetimeOutlastsTheLogAndIsCountedAfreshFromWhatIsCarried` now dates one event in 30 at zero.
