# One record for a key

**Problem.** The first engine divided a key among pending copies, an inline view, a stream view and a batch view, and added them up for each read.

**Choice.** A key has one record for each family, of buckets and running totals, which is counted and read in one touch. A prototype with 30 days of history took 1.1 to 1.6 µs an event, and 40 to 105 bytes a key.
Here a record takes 42 bytes. The same bytes serve in RAM and in runs, and records add up, so a load is a merge and there is one piece of arithmetic.

- **A member of a distinct count is a record of its own, which counts its events by bucket.** The design kept only its last bucket, and left a changed winner to the recompute. With counts it can be taken back,
  so counts, sums and distinct counts are exact at once. Only a displaced maximum, first or last seen waits for a correction.
- **A sum is three series of 22 bits each.** No order of adding and taking back can then wrap, and ordinary amounts leave two of them empty.
- **A touch that must wait, for a load or an old id, waits in its key's queue.** Other keys go on.
- **An erasure corrects only the keys whose rows it changes.** Until the runs are made again, a read that may have counted an erased member is flagged. [Erasure](erasure.md) has two faults in the first version of that.
- **A restart leaves keys cold.** The design reloads them in sequence before `/readyz`. That isn't built.

## Cost

| µs an event | the benchmark at best | in a node at 300,000 to 500,000 events/s | budget |
| --- | --- | --- | --- |
| counting and reading, all workers together | 2.1 with one worker, 3.1 with three | 4.7 with two, 4.6 to 5.5 with three | 2.5 |

In a node's profile about 45% of that waits for memory: each record costs a slot and an entry, on different pages, and an event has about seven records. Every worker also decodes every row and hashes every key, to find its own.
A fast path for the commonest edit, and staggered prefetching, gained nothing and were reverted. Not tried: small records inside the table, and reading again only the rows whose keys have changed.
A frame that is read again is read whole, and under a backlog most are, which adds work just when there is none to spare.
