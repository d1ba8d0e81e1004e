# How the views store a key

**Superseded** by [records](records.md) and [the id index](id-index.md).

## The problem

A million events a second on three nodes of six cores leaves about 1.5 µs for one key on one replica. Most keys have
one or two events, while a few have millions, and every copy has to be remembered for the id memory.

## Choices

**A small key is its copies.** One look-up then answers both the windows and "has this id been here?". The starting
design kept short fingerprints and confirmed a match against the log, but 5% of requests are retries, and each would read the log.

**A large key is buckets, with an entry for each id and member.** A member's entry counts its events in every bucket,
and not only its latest. That is what lets a recompute take back a losing copy without seeing the key's other members.
Extremes can't be taken back that way. Keeping every event of a large key a second time, in pages, would have doubled
its bytes for a rare case, so that case rereads the log instead. Ids have since moved to [pages](large-keys.md).

**The limit is 24 copies**, so that a record still fits the cold cache's largest value. After 4.7 million keys' worth of
Zipf 0.8 traffic, limits of 8, 24 and 64 gave 60.7, 61.7 and 62.9 bytes on disk for each, and 4.05, 3.38 and 2.91 million
entries. Their times differed by less than the machine's noise.

**Live keys are lists of 64-byte copies** in arenas without pointers. Past eight copies a key gets indexes and running totals.

## What it costs

These are the first figures; [counting-speed.md](counting-speed.md) has what followed. They are from a benchmark of one store on one thread, in nanoseconds a key. Other work kept the machine's
32 cores busy throughout, so only the last two rows, which ran side by side, compare well.

| version | hold and read | apply | stream | recompute and compaction | merge |
| --- | --- | --- | --- | --- | --- |
| first (2000x) | 2,038 | 838 | 178 | 3,395 | 146 |
| buffers sized beforehand, keys loaded side by side | 2,014 | 699 | 206 | 2,020 | 153 |
| sorted buckets, totals kept until an increment leaves the window, longer generations | 1,809 | 698 | 145 | 1,744 | 107 |

That is about 4.4 µs, three times the goal, and the recompute does about 0.6 million keys a second where 2 million was
the aim. The profile is flat and mostly cache misses: the cold store's filters and cache, then the live tables.

- Growing the recompute's buffers by `append` took a tenth of the time, much of it in copying to fresh pages.
- A key with about one event a second walked its whole list of buckets for each new second, a cache miss a bucket.
- Huge pages for the whole heap (one `madvise` over a large block, freed at start) gained 5% in one run and lost 15% in
  another. They are not used.
- Dropped generations' memory is now reused, and small indexes are one table. Neither has a clean measurement yet.

## Hot keys

Lists cost the square of a key's rate. With one device on all 625 events of each log entry, a snapshot averaged 1,651
bytes over all keys, and reading and merging it 10 µs. On a cluster with 20,000 events a second on one card, half the
time in reads went to recent lists, most likely at their cap of 512. So a recent list now ends with the entry
that brings 32 copies, and longer lists draw on an allowance, past which the key settles. That run collapsed both before and
after the change, on an overloaded machine, so the target of 50,000 events a second on one key is not shown here.

Lists have since gone once a frame. Not tried: sending each connection only what it hasn't had.

## Imports

In a profile of an import, the stream took 27% of a node's time asking the batch view about copies that a recompute
was about to drop. It now pauses while copies that no request has read arrive in bulk.
