# Keeping a large key's ids out of RAM

**Superseded** by [the id index](id-index.md).

**Problem.** Each id on a key with over 24 events was an entry of the cold store, and an entry costs about 3 bytes of RAM.
At Tallowmere's rate most events are on such keys, so the [sizing](sizing.md) came to 40 nodes of 256 GiB, nearly all for ids.

To know that an id is new takes either a byte or so of RAM for it, or a read. So the aim was to make that read the one that the key needs anyway
where possible, and to let the cache decide the rest.

## Options

Only the last was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Pages of whole copies, by hash | Every event reads and rewrites a page of about 40 bytes an id, which no cache holds for long |
| Fingerprints that point into the log | A match reads a compressed log entry, and a repeated import matches on every row |
| Filters in RAM for the last day only | About 0.3 bytes an id averaged over Tallowmere's windows, but no saving on a key whose windows are short |
| Sorted runs for each key, merged in tiers | About eight look-ups an event on a busy key, and merges as large as the key |
| **Pages written once, behind an index of fingerprints** | chosen |

The index is in the key's record up to about 200 ids, which covers the average card. Past that it is cut into parts by linear hashing, so growth never rewrites all of it.
Fingerprints have 31 bits: shorter ones couldn't be split without reading their pages. Members stay entries, since they last only for their own window.

## What it costs

One view on a disk, with an 8 MiB cache, from its own statistics. Each pair is before and after, from one run each. CPU time varied by half between runs on the shared machine.

| | 8,000 cards, 137 ids each, one a recompute | 1,000 cards, 1,000 ids each, four a recompute | one card, 3 million ids, 100,000 a recompute |
| --- | --- | --- | --- |
| RAM, bytes an id | 2.58, 0.33 | 2.47, 0.34 | 2.42, 0.36 |
| on disk, bytes an id | 55, 60 | 49, 51 | 48, 47 |
| written by the last recompute, bytes an id | 194, 1,169 | 83, 241 | 47, 200 |
| written in all, with compaction | 370, 2,237 | 196, 1,032 | 95, 846 |
| CPU of the last recompute, µs an id | 3.8, 6.6 | 3.6, 2.9 | 1.2, 1.5 |

**RAM fell sevenfold, and writes on such keys rose five to nine times.** These cases rewrite every key in every recompute, which is the worst for compaction.
About half of the RAM that is left is the cold store's fences, 12 bytes for each block.

- **Wrong at first:** parts had hashed names. Once they were out of the cache, the third case took 5.9 µs an id in random reads. Their names now follow each other.
- Parts of 24 ids gave 0.39 and 0.42 bytes in the last two cases, against 0.34 and 0.36 for 48.
- Compaction counts dead entries, and not bytes. Small parts die often, so it rewrites the large, live pages beside them. Weighing by bytes wasn't tried.
- A limit of 12 copies in place of 24, on 20 million rows of everyday traffic, wrote 12% less, took 12% more RAM, and saved no time.
