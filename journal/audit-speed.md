# An audit in a few passes

## The problem

The first audit held every copy on every key, at about 100 bytes, and sorted them. For 80 million events on five keys that
is 40 GB, so some 40 passes over the log with 1 GiB. The aim was 2 µs an event, with deduplication that stays exact and its own.

## What it does

A checksum of buckets can be linear: the sum of each bucket's value times a hash of its key, feature and start. A count or a
sum then goes into it event by event, and nothing is grouped by key. There is one checksum for each of 1,024 ranges of keys.
Only a range that differs from the runs' is recounted bucket by bucket, by the same code with another ledger.

Three things still need memory.

| what | how |
| --- | --- |
| Ids with several copies | A first pass puts ids in a Bloom filter, and notes those that it seems to have, by their whole hash. Equal copies, by a 64-bit hash with a fresh seed, count once |
| Copies that differ | They are held as slim rows, and ranked when the pass ends |
| Members and extremes | A table has each one's leader so far, and a new leader takes the old one out of the checksum |

What doesn't fit is left to another pass, by range of ids or of keys.

Resident records are compared in steps, each a job that ends by asking the loop. A job that waited by calling `Pace` would
spin on a real host, and hang in the simulator, whose `Pace` runs no events once three jobs are nested.

## What each change gained

`go test ./internal/counters/audit -run xx -bench Audit -events N` has the log and the runs in RAM, every key resident, and
13 bytes of memory for each event. The machine was shared, so the times are rough. The rows with CPU time are from profiles.

| change | before | after |
| --- | --- | --- |
| Differing copies as rows in place of a struct for each key; counts and sums of all keys in the first round; a cheaper weight | 6 passes, 3.2 µs of CPU an event | 4 passes, 2.3 µs |
| Workers prefetch the records that they are asked for, 1,024 at a time | 3.3 µs of their CPU | 1.5 µs |
| The runs are summed beside the log, not before it | 2.2 µs, adding the two | 1.4 µs |
| An export skips keys outside those it has gathered, holds more, and its table doesn't keep their order | 32 passes, 12 µs | 15 passes, 7 µs |

With 4 million events a whole audit took 1.8 µs an event, which was the residents' part.

## Not chosen

Partitioning to temporary files takes two passes at any size. But it would write about 160 bytes an event through the paced
disk, and leave hashes in files that an erasure has to wait for. Look at it again if logs grow so far past memory that ids and
keys both need many ranges, since those passes multiply.

## Sums of zero

A record leaves out a bucket whose amounts add up to zero, but an export has always listed it, and the manual's recount query
expects that. Such a bucket has a copy whose amount isn't positive. The export notes the keys with such a copy in a bucket that their record
lacks, and recounts only those, since the copy may have lost to another.

## Ids on the disk

Repeated ids that didn't fit in memory cost two more passes for each share of them, so the time grew with the square of the log. Now one pass writes 16 bytes for each row into a scratch file, by id.
That shows which rows have another copy. The next counts all the others, and writes those rows out by id too. Writing every row out would need no such first pass, but 13 TB at full size in place of 3.
A row is known by its entry and 20 bits of its id, since its number in the entry wouldn't outlast a pruning during an export.

20,000 events in 48 KiB take 3 passes, and 79 without the file. Members and extremes still take a pass for each share that fits. With 4 million events that are all within their windows, and 1 MB, that was 136.
For the reference features they are ten minutes' worth, however long the log is.

## Members and extremes on the disk

A `distinct` or a `max` of 30 days still made the time grow with the square of the log. The second round now writes each event's member or extreme to the scratch file, in about 35 bytes, and ranks one list of 1,024 at a time.
The lists go by the member's hash and not the key's, so one key with millions of members spreads over all of them. The first round shows how much room that needs.
Spilling from the first round on would save a pass, but its tables keep only hashes, so what they held already couldn't be written out.

The 20,000 events take 4 passes with every kind of feature, where they took 53. One node with the reference features and 6 GiB, on busy cores, one run each:

| events | CPU time | for each |
| --- | --- | --- |
| 5 million | 13.3 s | 2.7 µs |
| 50 million | 161 s | 3.2 µs |

Those two ran before this change, which they don't need. Listing the buckets that differ, and `export buckets`, still take a round for each share that fits.
