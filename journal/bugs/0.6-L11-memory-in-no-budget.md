# A worker with 28 GiB of records panicked, and erasures' memory was in no budget

**Found by** reading the code of release 0.6. Neither was seen in a run.

**The panic.** A record's reference has 32 bits, and can name 28 GiB of chunks. A worker's records were allowed 24 GiB, but unused places may add a quarter to that, and records that can't be evicted yet come on top.
They are now allowed two thirds of 28 GiB. If the numbers run out all the same, a record gets a place of its own, as a large one does.

**Cost.** One worker keeps 18.7 GiB of records in RAM, and not 24. A node with more for one shard needs more workers to use it.

**Erasures.** Each replica has its tombstones, at about 45 bytes each, and an index of the newest rows that may take an eighth of its memory. Both now come out of the room for resident records.

**Left.** Resident records keep an eighth of the memory in any case, and each replica has its own copy of the tombstones. So a million tombstones still take a small node with many shards past its bound.

**Tests.** `inline.SmallRecordsGetPlacesOnceNoChunkCanBeNamed` and `counters.ResidentRecordsGiveWayToWhatErasuresBorrow`.
