# Is `--memory` a bound?

Seven bugs of release 0.6 took a node past it. Each counted rows, slots or copies where it should have counted bytes. Once they were fixed, we ran nodes under a real limit to see what else would break.

## Method

Three nodes of two cores shared three cores of a crowded machine, so the rates say nothing. Each node was in a cgroup of its own, whose limit was its `--memory`.
Eight callers sent batches of events with new keys, as fast as they were taken. One node was killed and started again. In the first three rows an identifier was erased while it was away, and a second node was killed as it caught up.

The table has the largest anonymous memory of any node. The program's own pages add 35 to 50 MiB to the resident size, but the kernel can drop those, and here it charged them to another cgroup.

| scene | `--memory`, MiB | peak, MiB | killed |
| --- | --- | --- | --- |
| 512 features in 64 groups | 256 | 242 | none |
| events of 60 KB | 256 | 215 | none |
| 38 shards | 256 | 192 | none |
| 512 features, with phases of 55 s in place of 20 | 256 | 246 | none |
| 200 shards, which the cores could hardly serve | 1,024 | 527 | none |

With a limit of four times the bound, we also ran an audit, an export, an import, a backfill, a resharding and a backup, on the widest features and on the largest events.

## What broke

- A search for an erasure's members [ended a skim](bugs/0.6-limits-3-returning-node-passes-its-memory.md) by a way that the first fix had missed.
- [Events with other copies](bugs/0.6-corrections-of-many-extremes.md), under hundreds of features.

## Where a small node's memory goes

With 512 features, the regions outside the heap had 116 MiB, where the counters' share is 77. The jobs' region was 62 MiB of that, since it gives nothing back and a fold took twice its room for sorting.
The collector makes up for it by keeping the heap small. So such a node keeps its bound with about 10 MiB to spare.

## One budget, or several

We kept the separate budgets: for requests, for each replica's counters, for explanations, and now for seats. One budget for all would put a shared lock on the request path, and let one shard's flood take another's room.
The price is that nothing adds them up at run time, so each new user of memory must be given a place by hand.

## Not measured

A node of ten times the size wasn't filled, since the machine had no CPU for it. Nor were nodes that are short of memory timed.
