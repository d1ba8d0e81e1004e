# A flipped bit in a resident record

**Problem.** Files have checksums, but a record in RAM had none. One that changed as it rested was served as `ok` until the replicas were next [compared](comparing-replicas.md), and a regular key's record rests for days.

**Decision.** Each entry's place has an even number of ones, by a spare bit of its stamp. That is renewed at each write, and checked wherever a record is counted or read.
A mismatch stops the process, since the rest of that memory is no better. The other two replicas answer, and a restart loads the records again.

| option | outcome |
| --- | --- |
| A CRC of each record | Not built: two to four more bytes on records of 38, and a call at each touch |
| A parity byte | Not built: it also finds most larger damage, but takes 2.6% more memory, which is what limits old state |
| A parity bit, checked in every look-up | Built first. A touch looks a key up two or three times. Three runs in turn on busy cores gave 3.6, 3.0 and 3.6 µs an event against 3.0, 3.3 and 3.2, which shows little but the noise |
| A background sweep | Not built: a hot record is used long before any sweep comes round |
| Comparing two replicas' values | [Doesn't work](what-no-node-can-tell.md#bad-ram) without a digest in each record |
| **A parity bit, checked where the record is used** | Chosen. No memory, and 5.5% of the workers' time |

That figure is the share of `seal` and `check` in one CPU profile of `BenchmarkAnEvent/workers=1`: 0.25 s of 4.54 s. It is about 0.15 µs an event. Whole runs on those cores varied by a factor of two, so they couldn't show it.
Longer records cost more, at one XOR for 8 bytes. The effect on a client's p99 wasn't measured.

**What it misses.** Two flips in one record; the pages of records of 1 KiB or more; the table's slots; the id index and the filters; and a flip while a row is being counted. Memory with error correction covers them all.

**Test.** `inline.ARecordWithAnyFlippedBitOfItsKeyOrContentIsNotUsed` failed before.
