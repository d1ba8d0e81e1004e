# Strict without the log

**Superseded** by [cover](cover.md). A strict write still takes two rounds, and a strict read is now a plain one.

## The problem

`strict` was settle mode: the answer waited for Raft, so every request made five shards order and sync at once. Its p99 was 41 ms at 14,000 events/s
and 98 ms at 54,000, and the requirements say "about one more round trip".

## Options

| option | outcome |
| --- | --- |
| Order strict rows on a short timer, or let a node's shards share a sync | not built: either still waits for a second sync and for a leader |
| Wait for all three replies | not built: it fails with one node down |
| **Store on a majority, then read from one** | chosen |

The promise needs no order. The k-th write to finish storing begins its read after k writes are on majorities, so it sees k. The second round has no sync.

Three nodes of six cores, 8 s on a nearly empty cluster, one run each (`646344e`; the old figures are from longer runs):

| offered/s | p99 before | p50 | p99 | p99.9 | CPU µs an event |
| --- | --- | --- | --- | --- | --- |
| 13,811 | 41 ms | 1.54 | 3.17 | 4.58 | 280, from 896 |
| 53,811 | 98 ms | 1.98 | 3.82 | 4.93 | 119, from 252 |

A strict read still settles. The first round's snapshots are thrown away; a flag to skip them wasn't tried.

## What went wrong

- The rounds were told apart by "stored" or "declined". Once a node logged frames ahead of serving them, a refusal could say neither, and pass for the second round's answer. Found by reading that change.
- The second round could be answered by a replica that never got the first. Strict writes alone kept their bound, but a plain write could come first on that replica,
  and both then saw 1. The simulator found it (`moving3`, seed 3363). Only replicas that have stored the event answer now.
- With the second round removed on purpose, 30 seeds passed. It takes three attempts that arrive in a circle, which a scenario now stages.
