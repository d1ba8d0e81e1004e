# Where the milliseconds go

**Superseded** by [the second engine's speed](second-engine-speed.md).

**Problem.** The p99 was over 2 ms at every rate, even at 9,000 events/s, where the floor's is 1.2. So CPU couldn't be the only cause.

All figures are single runs of 5 to 25 s on three nodes of six cores that share one virtual disk, unless they say otherwise.
The host's other tenants moved a p99 by more than most changes did, so where we could, we gave the nodes of one cluster different builds and compared them within a run.

## What the disk allows

A probe with three writers, each syncing a frame's worth with `O_DIRECT` and `O_DSYNC`. Time to the second of three, in µs, medians of three runs:

| frames come every | writes in flight | beside it | p50 | p99 |
| --- | --- | --- | --- | --- |
| 150 µs | 1 | | 496 | 800 |
| 150 µs | 2 | | 494 | 786 |
| 150 µs | 4 | | 500 | 832 |
| 300 µs | 1 | | 382 | 685 |
| 150 µs | 1 | 60 logs, each syncing 96 KB every 40 ms | 553 | 949 |
| 150 µs | 1 | the same, with 4 KB | 522 | 920 |
| 150 µs | 1 | the same, 384 KB every 160 ms | 523 | 993 |
| 150 µs | 1 | write-back in steps of 1 MB | 498 | 1,167 |

**Wrong guess:** that a second write in flight would remove the wait for the previous sync. The device takes one flush at a time, so it gains nothing, and the log stayed as it was.
Longer gaps between frames win at the disk what they lose in gathering. The disk takes about half of the 2 ms, whatever we do.

## One call's way

One call in 32 was stamped at each step, in the caller and on the node whose reply came second. 100,000 events/s with recomputes, in µs:

| | gather | to the node | wait for a write | write | serving, beyond that | back | merge | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calls near the median | 111 | 176 | 258 | 365 | 45 | 119 | 122 | 1,198 |
| calls near the 99th percentile | 169 | 386 | 576 | 693 | 219 | 265 | 230 | 2,543 |

The generator's own lateness comes on top. No step makes the tail: a slow call takes twice as long in all of them. We looked for a single cause, and found none:

- **Locks.** Of a million holds at 165,000/s, the 99.9th percentile was 120 to 210 µs. The long ones were spread over all holders, as they would be if the host took the core away.
- **Discards.** A block trace on the development machine showed discards of up to 13 ms. They were other programs': on a machine of its own the cluster made two small ones a second.
- **Garbage collection.** With it off, the p99 at 165,000/s was 3.3 ms against 3.5.

## Attempts

| attempt | result | kept |
| --- | --- | --- |
| Log a frame while its replicas serve it (`c15f32c`) | takes serving, 150 to 450 µs, off the path. The one paired run met a starved host, so that is by the stamps | yes |
| Buffers from the core's own pool, prefetching two shards ahead, rows filled in place (`906fece`) | the stalls that it aimed at left the profile. Serving went from 10.9 to about 10 µs an event, but [other changes](cold-look-ups.md) came between, so its own gain is unknown | yes |
| A profile-guided build | 29.2 µs an event a node against 31.1; two equal builds differed by 0.3 to 0.9. It adds 170 s of CPU to a build, and a profile to keep fresh | no |
| One core for all of a node's work, as a bound on giving each shard a core | serving and applying cost 14.0 µs against 17.5, before any hand-off | no |
| Recomputes on `SCHED_IDLE` threads, with spare scheduler slots | a node's p99 at 165,000/s was 3.7, 3.5 and 7.0 ms, against 4.1, 3.8 to 3.9 and 7.5 beside it. Such a thread can't be raised again when its shard runs out of memory | no |
| Spare scheduler slots alone; applying in turns of 100 or 150 µs | 3.8 to 4.4 ms against 3.9 to 4.1 | no |
| A frame every 100 µs, or of at most 32 calls | p50 5 to 12% lower in three of four pairs, p99 lower in two and higher in two, and 4 to 13% more CPU | no |
| Ordering every 100 ms instead of 40 | 0.08 of a core a node, at the price of longer lists | no |

### Logging ahead

A refused write must never count, so a node could log only what its replicas had accepted, and the sync began after serving. Now a replica that has just stored events leaves a
*permit* for 150 ms, which is read without its lock. If it refuses after all, its answer says neither stored nor declined, and the outcome is `unknown`.
Two traps came with that: the log could release a record that no replica held yet, so frames being served pin it; and a permit must die with a new erasure.
A third was found later, in [strict's two rounds](strict.md).

Serving in two passes, with the append between them, needs no permit. It doubles the visits to each shard, and overlaps only the second pass, so it wasn't built.

### Cache misses, again

A miss that was prefetched in a batch costs 13 to 20 ns here, and one that wasn't 160 ns from another core or 250 from memory. Two things hid unprefetched ones:

- Taking the address of a field makes Go check the pointer by loading from it. One prefetch helper so waited for every line that it was meant to fetch.
- Copying a struct that was just filled field by field waits for all earlier stores, the ones that miss included. The cost shows at the copy, far from its cause.

## What is left

An event costs a node about 11 µs to serve, 4 to apply, 4 to recompute, and 6 in system calls and page faults, and within each the profile is flat.
Reaching 500,000 events/s needs 9 in all, which is a different design, not more tuning. Not built:

- A third replica that only stores, about 8% by the profile. [It was built later](sustaining-the-peak.md).
- Snapshots sent ahead of the sync, which would take the merge off the path and double the replies.
