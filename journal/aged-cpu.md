# Where an aged node's CPU goes

**Problem.** An event cost an [aged](aged-state.md) node 27 µs, and should cost 13.

These are profiles of one node at 169,000 events/s, on a busy machine whose speed varied by a fifth between runs. Lines that no change touched were used to compare them.

| µs for an event | before | after | roofline |
| --- | --- | --- | --- |
| workers | 8.8 | 7.4 | 1.9 |
| stream and recompute | 6.9 | 4.8 | 1.0 |
| the loop, without its polling | 3.0 | 2.9 | 1.1, with ids |
| ids on the request path | 2.3 | 2.2 | |
| laps and merges | 1.9 | 1.5 | 0.6 |
| packing the log | 1.2 | 1.1 | |
| waking workers; the disk's scheduler; the rest | 0.6; 0.5; 1.2 | 0.8; 0.4; 1.0 | 0.2 |
| all | 26.7 | 22.8 | 4.8 |

On three nodes of a quiet machine it was 21.5 µs with the whole history, and 22.6 to 23.2 in an earlier build with a tenth of it.
"After" includes [cheaper records](records.md), which are most of the gain. **13 µs is missed, and the profile is flat:** no function has over 6%.

## What each change gained

| change | gain |
| --- | --- |
| A fold reads ahead while its look-ups in a run are dense | 0.2 µs in each fold |
| A worker finds a record's slot once, lists the runs to ask once, and knows a paged record by a bit | 7% of `BenchmarkWorkersThatEvict`, in two runs each side by side |
| Cold lines are read, in bursts of up to 128, and not prefetched | 4% to 10% of the workers' and the id filters' time |
| Ids ask a tier at a time, and skip through a page | a fifth with the filters in the CPU's cache, and nothing on a node |

## The CPU drops prefetches

On a node, each id filter's first word took 36 ns although it had been prefetched, and so did slots and records. A small program fetched random lines of 512 MB, waited, and then used them.

| ns for a line: fetching, and using | 8 together | 32 | 128 |
| --- | --- | --- | --- |
| no fetch | 0, 302 | 0, 232 | 0, 224 |
| prefetch into the first cache | 48, 7 | 24, 7 | 13, 19 |
| into the second | 47, 9 | 18, 7 | 9, 8 |
| **a real read** | 70, 6 | 26, 5 | 16, 7 |

So a burst costs about 300 ns however short it is, probably for page table walks. The second cache looked best, but on a node it changed nothing: 0.7 µs of stalls stayed in the id filters.
Real reads left 0.15 of those, and took most of that back in the bursts. The bursts now take 1.3 µs an event.

## Wrong guesses

- **That the headers of a table's parts stay cached.** Without their prefetch the workers were no quicker than before any change.
- **That spreading prefetches among the touches would hide them.** The total stayed the same, in one noisy run.
- **That the id filters were bound by a store whose address is unknown.** A test of that showed nothing.

## Not built

| idea | at most, µs | why not |
| --- | --- | --- |
| Asking the id filters on any worker | none | It would lift the judge's cap of about 500,000 events/s on aged state |

## More loads on a folder that is used again

Three runs on one aged folder loaded 9, 26 and 32 records for 100 events. Each run adds some million members and keys with a single event, the next draws from the same keys,
and a restart warms neither kind. That follows from the rules, and the loads weren't counted by kind. From a fresh copy of the folder, six runs loaded 9.6 to 9.7.

## Tombstones, and routing a row once

No benchmark state had tombstones. With 40,000, a profile of a starved node gave them 5 of its 45 µs an event. Every worker hashed every key, and asked two filters for each of its identifiers, through three dependent loads.

| change | gain by itself |
| --- | --- |
| The first worker to reach a frame turns its rows into notes for all, and asks one flat filter once for each identifier | In such profiles, decoding, keys and tombstones took the workers 1.8 µs in place of 5.7. The loop took 2.6 in both |
| The stream trusts the request path that a frame has no erased identifier. The recompute looks for itself | 0.5 µs likewise |
| An id filter's probe keeps its blocks and masks | The judge's probes 1.1 µs in place of 1.35, and the recompute's 0.6 in place of 0.8 |
| An event in the same second as its key's last raises the record in place | 160 ns in place of 224 for a busy card, in `BenchmarkCountInPlace`, and it spares a copy |
| A fold prefetches its rows and pages | None that could be told from the noise |

In turn on a quiet machine, with the release's profile, two runs of 10 s took **18.9 and 18.2 µs in place of 20.9 and 21.3**. Both new runs were on a starved host, and had a p99 of 4.64 and 3.36 ms, against 2.13 and 2.78.
With 165 features at 64,000 events/s, one run took 22.1 µs in place of 23.9, and its p99 was 1.74 ms in place of 4.74. Other changes lay between those builds too.

| tried | outcome |
| --- | --- |
| Nine planes in the id filters, in place of eight | 1.9% of new ids read a page, but an id takes 1.35 bytes, over the bound of 1.3 |
| `GOAMD64=v3` | No change in counting a record |
| Skipping empty series sooner | No change |
| Asking the tombstones' filter for one identifier at a time | **Wrong guess:** that 128 KB would stay in a cache. Each probe took 54 ns, so they now go 16 rows together |

**13 µs is still missed.** What is left of the tombstones is about 0.6 µs, of which half is SipHash. A recompute that checked a linear digest in place of sorting would save about 0.3 µs by arithmetic, since ids and members need their look-ups anyway.
