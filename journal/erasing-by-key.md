# Erasing by key

## The problem

An erasure had every replica count its whole log again, and then read all of it once more: 19 to 23 s at 5 million events, and five days by arithmetic at 100 billion.
The recompute, audits and comparisons waited meanwhile. More than 64 tombstones flagged every `distinct` count, and in one long list 43% of live writes were refused.

## What an erasure changes

Only two things. A key that is made of the identifier gets another hash, and keeps only its later events. And where the identifier is a member, it leaves, and another copy of the same id may count in its place.
Both are confined to the ids of the rows that have it, and the log's index names those.

| option | outcome |
| --- | --- |
| Count each key concerned again from its own rows | Not built. It needs no knowledge of what the runs hold, but a busy device or IP has millions of rows, and a key of labels has no index |
| Subtract the old changes and add the new, in whatever runs there are | Not built. Provisional runs are counted under mixed erasures, so "the old changes" can't be known |
| **Keep all exact runs under one known set of erasures, amend those, and make the provisional ones again** | Chosen. The manifest says how many tombstones that is. Few rows are provisional |

Taking a record out had two options too. Negating it needs no new format, but an extreme can't be subtracted from, and a lap couldn't tell the empty record from a trace that must stay.
A **void** is one byte that only the adder of runs knows, and a lap drops it by itself.

The property test passed at its first run, and then 3,000 more seeds. It doubts the result in three ways: every read, the audit, and the flags' reasons.

## What had to hold

- **Exact runs never pass a tombstone that they lack.** An amendment counts exactly up to the entry at which it began. If more tombstones have come, its later passes are provisional. A first idea kept them exact,
  but a replayed row would then have been counted with a member that no search had found.
- **An id with more than four differing copies is listed only by those that decided.** The amendment reads the ranges of the tiers that have its names, and lists it afresh.
  A name is a hash of the id and the key, so the id files that have one are written again. Counting the whole log in that case would have been simpler, but at 2,700 erasures a day it would happen daily.
- **Voids are records that no row has touched**, so the filter of evicted keys can't stand in for their run.
- **A lap follows even if nothing was found**, since a run can outlast its rows.

## The 43%

It was reproduced with 100,000 cards of five events each, on three nodes of 3 GiB beside 20,000 events/s. All runs here shared their cores with other work, so only the shares count.

| build | `ok` | longest gap |
| --- | --- | --- |
| by key, with the keys listed in 1/32 of the memory | 46% | 21.6 s |
| with the three changes below | 100% | 26 ms |

The list outgrew its memory, so the keys went into a filter, and the workers paused while all the rows that the runs lacked were folded. That happened for each of the list's 13 log entries.

1. The entries that come during one correction share the next.
2. An erasure's keys get 1/8 of the memory, and a member that has left every window's reach isn't listed.
3. Keys are corrected 256 at a time, from rows that were sifted beforehand. Before, even one key waited for a scan of ten seconds' rows. Keys whose turn has yet to come are flagged by their hashes.

The first run had the third change already. The first two weren't measured apart. The pause remains for an erasure that changes more than about a key for each 3 kB of memory.

## Flagging no other key

Since 0.7, [every erasure is searched for in this way](erasures-in-rounds.md).

A read looks for at most 128 members, and a search of the log narrows that to its own key's. The design had a few tombstones take effect at a time. By arithmetic 100,000 would take 1,500 rounds and an hour,
with 128 more look-ups in every read meanwhile. So the order is reversed instead: the replicas search while the list is only in the map, and the leader logs it once they have.
The loop watches the rows that it counts from the search's last moments until then. The list above took 7.6 s to come into effect. A replica that restarts before its amendment still flags everything until it has searched again.

A list reaches the map in batches, so replicas may search for different lengths of it. At first the leader waited in vain for its own length, and then flagged the others' values: 0.7% of the answers in one run on real processes,
which the simulator's test had missed. It now logs what all have searched for. Two more runs flagged no other key, and in all three a caller that knew 30,000 devices' cards got no wrong value.

Erasing the 100,000 hottest cards while they are in use is harder, since each of their events then takes a recall, and the command stores the list again for as long as it has missed events.
At 20,000 events/s, 1.1% of the answers were flagged, and nothing was refused. At 40,000, on cores that were far overloaded, 12% were refused, and that wasn't traced. The generator's checker knows no erasures, and called
317 and 3,933 answers wrong. The twenty that it printed were a device's cards being too few, and those that were read had an erased card. The audit after the faster load was clean.

## Costs

| change | before | after | method |
| --- | --- | --- | --- |
| A sweep takes over a segment's other blocks without unpacking them | 1.81 µs an event | 0.49 | `BenchmarkSegment`, processor time |
| A row with no other copy isn't judged again | 29.6 s | 9.7 s | one device with all of 900,000 events, on a node of 128 MiB, one run each |

The second was a wrong guess: that erased rows would always be few. Each still costs about 8 µs, where a recount costs 3, so erasing most of a log is slower than it was.

A segment is written again whole, since scrubbing it in place would break copies, hard links and the checks of torn writes. At full size that is 8 s for each segment with the identifier.
2,700 erasures a day touch all 6,100 of a shard's, which is 13 hours of one core. So sweeps begin at most every 12 hours there. One that has just missed a sweep is gone after about 27, and a lap.

With any tombstone, each key of each event costs a keyed hash and two look-ups on every path. That is the largest item in every profile here, and was left.

## A long list at the peak

`bench erase` at 169,000 events/s left every answer `ok`, but its p99 was 12.9 ms, with a worst second of 33 and 2.1 just before. The host was starved: the run before it had 6.3 ms with no erasure.
The list took 22 s to come into effect, and was off the disks after 84. A profile of 34 s, of one node at 30,000 events/s, showed these. Their gains weren't timed apart.

| cost | CPU time | change |
| --- | --- | --- |
| Older copies were sought for 8,192 ids at a time, in the order of their hashes, so each time every entry was read again | 9.4 s | They are sought in the log's order |
| Every read of a `distinct` searched the list of erased members, several times | 2.3 s on the workers | A bitmap of the listed keys comes first |
| Every key's identifiers were hashed again, to see whether they are doubted | 0.8 s on the workers | Only in a frame that has a tombstone |
| The caller's index of tombstones grew into fresh pages, under its lock | 5 s in the generator, all on one load and one store | The pages are written before they are read. That it was their second fault is a guess |

Afterwards, on a quiet host, the list was in effect after 10 s and off the disks after 49. Once it was in effect, the worst second's p99 was 4.3 ms.
**But before that, 0.3% of the run's answers weren't `ok`**, and its p99 was 59 ms. Their reasons weren't recorded, and the earlier run had none, so a change in between may have caused it. That is open.

With 50 million events that had just been imported, on starved cores, the list wasn't in effect after 130 s. The searches go by when rows were logged, so they read that whole log.

## Other keys, again

We couldn't get the quiet host back to reproduce that 0.3%, and on starved cores the p99 is 4 to 50 ms before an erasure begins. So these come from timelines, profiles and the simulator.

| found | how | change |
| --- | --- | --- |
| A leader waited for its peers only a second, and twice its own search. But a search on crowded cores gets a twentieth of one. A peer that hadn't finished flagged every `distinct` count | `sim.ALongListNeverFlagsAnotherKey` fails with slow followers | It waits twenty times its own |
| The search began with the list's first batch, so the log was searched two or three times | The timeline had 2 batches logged, and 11 more three seconds later | A full batch means that another may follow, so the search waits up to a second for it |
| The command's search for missed events read the last 70 s of the log in the same lane of the disk as the log's writes, and hashed every row | Reading the code. A list has too many keys for the index | It takes the stream's lane, and first looks at the rows' times |
| Until the amendment ended, every key of every request left the plain path, to find that it wasn't concerned | 0.36 s of the workers' 1.45, where they took 0.90 before the erasure | The router decides that once. It is now 0.07 s of 1.16, against 0.83 |

With the first three, one node at 169,000 events/s had the list in effect after 5.1 s, in place of 7.4. Every answer was `ok` in both runs. Their p99s were 7.4 and 6.7 ms with a core stolen, which shows nothing.
The first could explain the flags, and the third the delay. Neither is proven to be what happened. With 50 million events and no load, the list took 77 s, of which 35 were CPU time.

**Wrong guesses.** That replicas decline writes while each batch spreads: on three nodes at 10,000 events/s, none was declined.
And that an amendment begins with the first batch that is logged: it waits for a save, and the next batch comes sooner. Its test passed without the change, so we took that out.
