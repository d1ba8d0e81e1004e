# One id index for a shard

**Problem.** The first engine kept a copy of each event's id on each of its five keys. That was most of its memory and disk, and one id sent 40,000 times took 207 s of CPU.

**Choice.** Ids are checked once. A new id, which is 95% of events, counts blindly. The index holds no ids: a slot has a fingerprint and the position of a row that is in RAM anyway, and a match is confirmed on that row.
A slot whose row has been dropped is free, so nothing is ever deleted. Older ids are in the [runs](runs.md), behind filters, and name log entries.

A known id is compared with its earlier copies as *chains*: on one counter, the copies that are each within the id memory of the one before. A chain keeps only its first copy and its last time, so the thousandth copy
costs what the second did. The request path, the stream and the recompute use the same code, each with an index of its own.

| one id, CPU of three simulated nodes | 40,000 copies | 160,000 |
| --- | --- | --- |
| distinct ids, for comparison | 0.9 s | 5.2 s |
| equal copies | 0.6 | 2.7 |
| a card each | 3.0 | 20 |
| each earlier than the last | 3.1 | 23 |

The last two still grow faster than the copies, since every step of the stream and the recompute reads all decisive ones again.

## Wrong guesses

- **That the runs could never count a duplicate.** The log can have a duplicate before its original. The runs then count it until they have both, and a key that was loaded in between kept that figure.
  A test against a naive recount found it. A differing copy now pins its records in RAM.
- **That a filter for each run would do.** The prototype had one filter over the id memory, at 2.7 to 3.3 bytes an id. One for each run needed no code of its own, and is replaced with its run in one step.
  But a new id then asks every run, on all three paths. With 30 million cards the check was 0.9 µs an event on the loop, against 0.2 in the benchmark. The filters also stay in RAM as long as the log, not just the id memory. Both are open.
