# One id that was used over and over stalled its shard

**Found by** a tester.

**How it showed.** With `id_memory: 1m`, an import of 10,000 events that all had one id and one card left other cards' writes `unknown` or `refused` for up to 34 s of 40.
With 5,000 stored, one more such event stopped them for 2 s. No value was wrong.

**Cause.** An id's chains on a key, one for each event and feature, were in one unordered list, which every copy scanned for every feature. A look-up adds all the older copies again, on the loop.

**A sibling.** Copies that come more often than the id memory make one long chain. Each further copy sorted all of that chain's links, which was slower still.

**Fix.** The chains are in order of feature and time, and are found by bisecting. They are in blocks of up to 64, since one sorted slice would still cost the square for an import that has its newest rows first.
A chain's links are thinned only once half of them can go, and when an id file lists them.

**Measured.** CPU time for 40,000 copies of one id, with one feature:

| the copies are | before | after |
| --- | --- | --- |
| separate events, oldest first | 13 s | 0.18 s |
| separate events, newest first | 13 s | 0.20 s |
| one long event | 30 s | 0.18 s |
| separate events, which later copies join | 39 s | 0.23 s |

The tester's script now stores every other write: 1,762 during the import, and 660 around the live event. So it did with 21,000 stored before the live one, with 21,000 imported newest first,
and with 40,000 imported as one long event. The counters' property test passed 3,000 seeds, and 2,000 others with blocks of two chains.

**Cost.** A key's history takes one more small allocation, a chain 8 more bytes, and a long chain up to four links for each id memory, where it had up to two.

**What is left.** A look-up still reads and adds one copy for each of the id's stored events on the key, so it grows with their number. The index's count of its memory has one set of chains for each key, however many there are.
A later tester saw both. With 100,000 such events one more copy held up other cards' writes for 0.45 s, or 1 to 2 s on busy cores, where some failed. A second such import reached 452 MiB of 384, and 150,000 timed out.
[Lists by time](../id-tiers.md#an-id-that-is-used-over-and-over) in the id files ended that, but not for one long event.

**Tests.** `ids.ACopyCostsAboutTheSameHoweverOftenItsIDHasBeenUsed` failed without the fix, in all four orders. `ids.TheFirstCopyOfEachOfManyChainsCountsInAnyOrder` compares what counts, and what an id file names, with a sort of the copies.
