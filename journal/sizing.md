# Keeping to the memory bound, and what else large loads found

**Superseded** by [records](records.md) and [runs](runs.md), which divide memory differently.

Unit tests held each part to its budget, and real nodes still went far over theirs. The method was to sample resident memory every 5 s under a saturating
load, take heap profiles, and count off-heap pages by caller in a throwaway build. The machine was busy throughout, so rates are rough.

## Memory

| found | cause | change | after |
| --- | --- | --- | --- |
| 679 MiB of 512 on a restart | every shard read its whole active log file at once | read a frame at a time | 102 MiB, with as much data |
| 829 MiB of 512 in a preload | pending rows and buffers weren't in the sum, and the rows' ring alone had 88 MB | counters get 60% of what is beyond 128 MiB; half as many pending rows | 486 MiB of 512, in an overloading flood |
| 804 MiB of 256 under overload | 8 MiB of unapplied entries a shard; offers' rows kept by the closure that waits for them | sized by the bound; dropped | not run again at 256 MiB |
| 2,181 MiB of 2,048 in an import | the buddy allocator spread at most 622 MiB of tables over 1,472 | lowest gap that fits | 1,753 MiB; in a flood, 201 MiB of tables in 206 |

I first took the last for a leak, but the count by caller was flat while the region grew. The likely cause: an arena's chunk is no power of two, so it leaves the
end of its run free, a lasting filter or cache table settles there, and the run is never whole again. Best fit wasn't tried, since first fit wastes too little to matter.

## A collapse under a small bound

With 256 MiB and two cores, 29,000 events/s fell to 5% `ok` and stayed there. A shard that had filled its share waited for a recompute, which was queued behind
other shards' and gave way to the requests that were waiting for it. Pending rows then reached their limit on some shards. An event that one shard refuses is
forwarded by all the others, so each cost 34 applied copies in place of 5, which kept the overload going.

Now up to two such recomputes a node run at once and unpaced, and the coordinator refuses a whole event for an overloaded shard. A flood that the busy
machine couldn't keep up with then shed 20 to 33%, with under 100 `unknown` outcomes a minute where there had been over 300,000. That run had 512 MiB and four
cores, and both changes, so it doesn't tell their shares apart.

## A full disk

Live writes stopped at the reserve, but imports didn't check it. One import took the last 200 MiB, and every shard went out of service. Before that, `velocity status` had
shown nothing wrong with a cluster that refused every write. Both are fixed. A refused event whose values are all `ok` still carries no reason in its reply.

## Imports

- A congested leader dropped an import's rows, and the sender waited 10 s before offering them again. They now wait at the leader. With 512 MiB, 1.6 million rows in 22 s became 2.9 million.
- **Wrong guess:** that more in flight would use the idle cores. With 16 chunks a node for 6, and rounds of 4 MiB for 1, 22 s loaded 2.2 million rows against 3.3 million. That was
  before the fix above, so dropped rows may have spoiled it. It is worth another try on a quiet machine.

## Left open

Filters can't be evicted, so enough entries still push a node over its bound. Ids were most of them, until they went [into pages](large-keys.md).

The rebuild and page cache figures in the docs are from an earlier load of 30 million cards, before the changes to the allocator, the unapplied entries and
the recompute. That load peaked at 1,137 MiB of 1,024, and the rebuild at 1,086. The load was repeated afterwards, and peaked at 950; the rebuild wasn't.
