# A window chosen in the call

**Problem.** Five of 62 published fraud rules needed a window that differs by call: a customer's own day, a billing month, a merchant's own number of minutes, or the same hour last week. The workaround was a feature for each zone or length. Twelve zones and three periods took five groups.

**Decision.** A call may ask for a range of a declared feature's buckets. Nothing more is stored. The replica clips the key's record to those buckets, and reads the clipped record with the code that reads a whole one.

## Where the range travels

| option | verdict |
| --- | --- |
| In the row | Rows go into the write-ahead log and the shard log as they are. A replica would have to copy each such frame to strip them |
| In a second frame of the kind `score` | It doubles the frames, and the window would be read at another moment than its feature |
| **In a list after the frame's rows** | Chosen. A frame without windows is byte for byte what it was |

A bound such as `169h` is resolved by the coordinator that fixes `as_of`, and not by the caller. So a relayed call carries bounds, and a frame carries whole buckets.

## Where its status comes from

A value can be flagged in about ten places: stale replies, erasures, backfills, gaps, standbys, doubts, both sides of a move, and the relay.
Teaching each of them about windows would have left one out. Instead a window's number comes in the same figures as its feature's, and takes that feature's status at the very end.

That is more cautious than it need be. A window that lies after a gap is flagged with its feature, and so is today's part of a sum that overflows over 32 days.

## How it is read

| option | verdict |
| --- | --- |
| Read with a later `as_of`, so that the window starts at `from` | No end, and no calendar windows. The rule that a reply includes its own event however old would also have applied |
| A second reader for ranges | It would repeat `exclude_current`, unseen events and distinct members |
| **Clip the record, and read as usual** | Chosen. A long record decodes only the pages at the range's ends |

A distinct count keeps each member in the bucket of its latest event. So it has every suffix, and no range with an end.

## Cost

The aim is at most twice what a sum costs. `BenchmarkKinds` counts an event in a sum over seven days and reads it back, with and without the day before yesterday. These are ns, the median of three runs on a busy machine.

| key | the sum alone | with the window | at first |
| --- | --- | --- | --- |
| hot: all its events in one bucket | 328 | 693 | 761 |
| quiet: 14 buckets in use | 372 | 839 | 1,136 |
| busy: 168 | 480 | 2,032 | 2,059 |
| fine: 10,080, in pages | 1,475 | 2,578 | 1,768, beside a sum of 1,147 |

The first version took the difference of two suffix sums, and went through empty series. One pass helped the small records only.
**So the aim is missed, most on a record that is just too short for pages.** Its buckets can be decoded only from the oldest on. A whole event costs a node over 10 µs, and we haven't timed windows there, or on keys that must be loaded.

## What the tests found

The counters' property test chooses ranges whose ends fall beside the key's events, for every kind. The simulator asks for windows in most of its calls.

The first version told whether figures belonged to a window's feature by comparing pointers to groups. A frame keeps the definitions of its first call, and another call in it may hold an equal copy.
The simulator showed a window without a value in its first run. Slots are compared now.

While keys move, a write reads two shards and keeps the greater count, so that attempts see each other. Windows follow the same rule, and a planted flaw shows that the simulator would notice.
