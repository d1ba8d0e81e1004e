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
| Hashing a row's keys once, and not on each worker | 0.4 | It needs a stage before the judge, and the touches would cross cores |
| Asking the id filters on any worker | none | It would lift the judge's cap of about 500,000 events/s on aged state |
| Editing a record in place | 0.3 | Its parity must be renewed anyway |

## More loads on a folder that is used again

Three runs on one aged folder loaded 9, 26 and 32 records for 100 events. Each run adds some million members and keys with a single event, the next draws from the same keys,
and a restart warms neither kind. That follows from the rules, and the loads weren't counted by kind. From a fresh copy of the folder, six runs loaded 9.6 to 9.7.
