# Import and export

## Where rows are parsed

The goal is 1,000,000 events/s on nodes whose cores are already spent on counting, and raw identifiers must not reach
a node's disk. So the command parses, hashes and encodes, and nodes get binary chunks.

The first plan cut CSV into blocks and tokenised them in parallel. Finding a safe cut needs a second quote parser that
must agree with the first on every malformed file, so we measured `encoding/csv` on one goroutine before building it.
Dry runs of 4 million rows of 11 columns, on 6 cores of a machine that had other work:

| Input | Rows/s | Limit |
| --- | --- | --- |
| JSON Lines | 1.65 million | the workers: 3.2 µs of CPU a row, two thirds of it JSON |
| Parquet, a goroutine for each column | 1.47 million | not profiled |
| CSV | 1.2 million | the one tokenising goroutine, 0.75 µs a row |
| CSV with times such as `2027-01-05 10:00:00+00` | 0.70 million, then 1.29 million | a regular expression for each time; now the last style is tried first |

One tokeniser is past the goal, so it stayed until the nodes caught up with it: see [import-speed.md](import-speed.md).

Lenient quoting was rejected: a stray opening quote can then merge rows up to the next quoted cell, with the right
number of cells, and lose them in silence.

## The size of a chunk

A chunk is split over all shards, and each home shard then forwards to the others, so a small chunk becomes many tiny
log entries with a sync each. On three nodes of 2 cores with 32 shards, 2 million rows, one run each on a busy machine:

| Rows in a chunk | Events/s | A node's CPU for an event |
| --- | --- | --- |
| 4,096 | 44,000 | 24 µs |
| 16,384 | 72,000 and 77,000 | 17 µs |
| 16,384, with 6 shards | 103,000 | 14 µs |

We had guessed that parsing would be the limit. In the last run's profile it is applying (31%), the recompute (29%)
and the stream (27%), so further gains lie in the counters.

## Bug: a new cluster lost its first events

An export after importing 2,000,000 rows had 1,984,933, and all the missing ones came from the first chunks. A log's
first file was dated by an agreed time that was still zero, so it expired within seconds. A file is now dated by the first
time that follows its entries. The short end-to-end tests had passed; comparing the totals of a long run found it.

## Resuming only when asked

Resuming by itself would need proof that the cluster still has what the checkpoint says. A wiped cluster with the same
name and secret looks the same, and would silently lack the first part of the file. Starting over only costs time, so
that is the default.

## Removing repeats from an export

A shard's log repeats copies, and a set of all of them takes at least 16 bytes each: 16 GB for a shard of a billion.
Sorting outside memory would delay the first row until the last was read. The export keeps a bounded set, streams
what fits, and splits the rest over temporary files by hash. That also lets it switch replica in the middle of a shard.
Buckets have no such identity across replicas, so a bucket stream that breaks after its first row fails the export.

An erasure takes a field from a copy and leaves its identity, while importing that scrubbed row makes a new one. So a cluster that imported its own export then exported such rows twice.
Identifying copies by content alone (`713db32`) repeated a copy that was erased between two reads of it. After an erasure, rows now pass both sets in turn, for twice the memory.

## Found by running rewritten sample files

114 variants of one CSV and one JSON Lines sample. Lines that end in a lone carriage return were refused, and are
now read. An empty file passed without a word, and is now named. Decomposed accents in an email give another key, as they
do live; that stays, and the manual says so. The other variants gave the same events or a message with the cause.

## Telling copies apart

An export of 300,000 copies of one id had 299,990. It removed repeats by the id and the event's 32-bit checksum, and among that many copies about ten pairs share one.
It now compares 128 bits of SHA-256 over the id and the fields as they are written, which also replaced a second pass after erasures.
Widening the checksum would have changed every log, and helped no stored event. Replicas use it only together with a call's 31 random bits.
