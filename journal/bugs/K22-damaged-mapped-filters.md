# A damaged filter hid keys, and an unreadable one ended the node

The [fix of K22](stress-1-storage-3-4-memory-bound.md) brought both faults, and its own list of costs named them. No release had them.

**How they showed.** A node of 64 MiB took 500,000 payments, each on its own card, and was restarted. Some of its filters had no room in RAM, and were mapped from their files.

- With those filters zeroed in the files, a card with one payment read 0, with the status `ok`. A hidden id would likewise have been counted twice.
- With the files cut short, which raises the same signal as a bad sector, a read ended the process with SIGBUS.

**Cause.** A mapped filter was treated like a copy in RAM, and checked once. But the system can drop its pages and read them again, so every look-up is a read of the disk, and had neither a checksum nor a way to fail.

**Fix.** No stored format changed.

- Each 512 bytes of a mapped filter have a checksum in RAM. The writer takes them from the bytes that it makes. Opening takes them from the same buffer as the filter's stored checksum, so neither trusts a second read.
- A look-up copies its 512 bytes, checks the copy and asks the copy. Checking in place would leave a moment in which the page could be read again.
- `vfs.CopyMapped` turns a fault during that copy into `ErrUnreadable`.
- A damaged filter answers "may have". Callers already follow that with a `Reader`, which meets the damage and returns it, and the runs are made again. So the id index and the workers needed no new path for errors.
  Nothing remembers the damage: if it has passed by then, the reader finds the right answer.

**Costs.** These are three runs each of `BenchmarkAnEvent`, in ns an event, on four cores of a busy machine. For the mapped rows its filters were given no room.

| | before | after |
| --- | --- | --- |
| checking an id, filters in RAM | 297 to 336 | 293 to 336 |
| checking an id, every filter mapped | 361 to 500 | 616 to 797 |
| the stream, every filter mapped | 2,502 to 2,707 | 2,740 to 3,271 |

A look-up in RAM has one more branch and call. The checksums take 1/128 of the mapped filters' size. Like the block indexes, they come out of the records' share and have no bound of their own.

**Tests.** These failed without the fix: `runs.EveryFlippedByteOfAMappedFilterIsReportedAndHidesNoKey`, `runs.AnUnreadablePageOfAMappedFilterIsDamage`, and both cases of `velocity.DamageToMappedFiltersChangesNoValue`, which is the real node above.
`runs.ASoundMappedFilterIsBelieved` guards against a fix that doubts everything. No test uses a disk that really fails a read.

**Why no test saw it.** The simulated disk's `Map` returns a copy, so later damage never reaches it, and the test of damaged runs does its damage while the store is closed. Both are still so, and the new tests use real files.

**What went wrong on the way.** The first test of the real node had 200,000 payments, whose filters all fitted in RAM. It noticed only because it insists on finding a mapped one.
