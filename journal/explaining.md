# Explaining a value

**Partly superseded** by [records](records.md) and [runs](runs.md), which replaced the views. The recount stands, and the figures are the first engine's.

**Problem.** The views hold figures, and for small keys id hashes, but no id texts. Those are only in each event's home shard, and a slim
row doesn't say which shard that is.

**Options.** An index from key to log position, or the id's text in every row, would each tax every write for a call that a person makes now and
then; neither was built. Reading the copies out of the views would be quick for small keys, but would only repeat what the views say.
Recounting the log costs nothing until it is asked for, and checks the served value on the way.

**Finding the texts.** A key's row and its home row are logged within a fraction of a second of each other, also for imports and late events. So
each shard bisects its log by time, and reads only around those moments.

**Looking back.** An exact recount needs the id memory before the window, which would make a one-minute window scan a day of log. The first
scan leaves that out, and the served value tells whether that was enough.

**Measured.** A 30-day window took 0.04 s with 10,000 events in the cluster, and 0.08 s with 3 million. That was a key with 60 events, on three nodes of two cores with
36 shards and their files in memory. A 7-day window whose ids were on another shard took 0.08 s at both sizes. Nothing larger was timed.

## Through the index

On one node with 15 million imported events, a card with about 130 took 0.41 to 0.60 s, and a key without events 0.20 to 0.23. The machine was busy throughout.

| cause | change | after |
| --- | --- | --- |
| A lone replica waited for its next beat to prove itself complete, twice in a call | It looks at once | 0.05 to 0.13 s for the key without events, and once 0.22 |
| The card's 40 MB came in 600 steps of 64 KiB, each waiting for the one before | The disk is given four steps of 16 entries at once, up to about 100 MB | 0.10 to 0.27 s for the card, with both changes |

With 28 million events, ten calls took 0.08 to 0.17 s. While files still awaited packing after a restart, five took 0.44 to 0.59.

That card takes about 280 reads of the disk: one or two of up to 300 kB for each event, an index of blocks for each 30 MB that it touches, and two or three pages for each segment. That count is arithmetic; the bytes were measured.
A shard of Tallowmere's would have 3,700 segments in 30 days, which is about 8,000 reads, one after another. The rest of the time goes to the files that have no index yet.
What such a burst does to the requests' p99 is unmeasured.

## An earlier time

A key's own rows won't do: its guests are pruned within days, and a backfill or a move logs them anew. So every shard searches its homes, which are whole, indexed, and logged when they arrived. There is no second path for recent times.

A frame is logged some milliseconds after its reply. Going by the log's time alone, the `as_of` of a reply would leave out that very event. So one that is logged within a second of its own time arrived at that time.
A row that is moved or restored carries its arrival in a stamp, but lies late in its new log. The search goes on to the log's end only in those two cases, since a hot key would cost weeks of log.

An unconfirmed call leaves a whole row on each of its shards, and each has its own arrival. Readers take the earliest, but a retiring shard used to pass on only the home's. Pausing a node showed differences of 1 ms, in three runs of six.

| option | outcome |
| --- | --- |
| The caller's time in the logged frame | Not built. It changes three formats, and mends no row that is stored already |
| Pass the guest on as a home | Not built. An erasure's preview would count the event twice |
| Pass it on still marked for delivery | Not built. Its taker would offer weeks of old events to every shard again |
| **Pass it on whole and stamped, with no flag** | Chosen. Readers take a stamped guest for one that may lack a home |

We had thought that the taker's sieve would drop such a guest, but a replay isn't sieved. Only what a giver logs after its replay is, so in those steps the sieve keeps a needless home row as a stamped guest.
We had also blamed restores, which keep every copy. With the wait for confirmations set to zero, the exact test of arrivals fails after the move without this change, and passes through every kind of restore with it.

## A sample for the audit

It is an explanation of each value of some keys. Keys drawn evenly from the log would have nothing in their short windows, so each is drawn from a random feature's window.
It repairs nothing, since a mistake in the recount would have every replica rebuild itself for days. 30 keys had 106 values, and took 14 s on that node.

## Many segments

A search now has the disk start on the likely pages of the next eight segments' indexes. At full size that is one read of about 50 kB for each of 3,700 segments, eight at a time, in place of 8,000 one after another.
At 0.25 ms a read and 0.12 ms to search a page, 2.4 s become about 0.6. That is arithmetic, since the largest log here had seven segments.

With 50 million events, on cores that were several times oversubscribed, 26 calls for cards with 80 events took 0.11 to 0.36 s, with a median of 0.21. Starting the command was 0.05 s of that, and a key without events took 0.10.
With 5 million, on cores of its own, ten calls took 0.14 to 0.20 s.
With 50, the node's CPU time was 0.08 s a call: half in system calls, a fifth in unpacking, and a sixth in dating the events.

## Three threads

A key without events still took 0.05 s on the node. The last two minutes of the log have no index, and one thread unpacked all of them. Each event's block was then read and unpacked a second time, only to date it.
Now twelve spans are searched side by side, the disk is given the next twelve meanwhile, and an event takes its date from the first reading. The two changes weren't timed apart; dating was 7% of the profile.

One node with 50 million events, on busy cores. Ten cards had 111 to 165 events. Times are in seconds, with the median first.

| | before | after |
| --- | --- | --- |
| the HTTP call, with the segments dropped from the page cache each time | 0.16; 0.12 to 0.36 | 0.13; 0.08 to 0.15 |
| the same, cached | 0.12; 0.10 to 0.13 | 0.07; 0.06 to 0.08 |
| the command, cached | 0.17; 0.14 to 0.20 | 0.15; 0.12 to 0.18 |

Starting the program is now half of the command's time on such cores. An index in memory for the newest files wasn't built, since every write would pay for it.
