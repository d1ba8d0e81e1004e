# Resets

**Problem.** "Failures since the last good login" needs the events that are dated after a reset, to the millisecond. Records hold buckets, and must add up in any order:
a reset can come a day late, by import at any age, or be moved earlier by another copy of its id. Any of those can split a bucket that has already been summed.

| option | verdict |
| --- | --- |
| Zero the counter when a reset comes | It depends on the order of arrival, so replicas would differ |
| Keep the total after the last reset in its bucket, and recount from the log when a reset falls among earlier events | The requirements allow this, by flagging the value `correcting`. But the recount must deduplicate every id of a bucket that can be a day long, and a busy key with concurrent callers would need one in every recompute. Not built |
| A total for every millisecond, in the key's record | Exact, and all inside one package. But an attack on one account at 1,000 a second makes a record of 7 MB an hour, which every read and merge goes through. Not built |
| **Totals by step in the key's record, and a record for each step with its milliseconds** | Chosen |

A step is about the square root of the window in milliseconds: 9 s for a day, 50 s for 30 days. So neither record has more than about 50,000 totals for 30 days, and long ones are in pages already.
Nothing that is stored is ever cleared. The resets are a hidden `last_seen` beside the feature, and a read takes the steps after the last one, and the rest of its step.

That reuses what existed. A step is kept like a distinct feature's member, so eviction, cold loads, runs, erasure and the audit's checksums of members cover it. The hidden feature has its own chains of copies,
which gives "from its earliest matching copy", and `exclude_current` on it gives the value from before a reset.

The price is one more record for each counted event, as for a distinct count, and two of a family's eight places. A cold read may take two rounds, since the key's record names the step.
A value is `correcting` only when earlier copies have displaced three resets of one bucket, and never for a reset that is merely late.

Exports give what is left after the last reset, so that a feature's buckets still add up to its value. The audit compares the steps before any clearing, and `explain` recounts the clearing by itself.
