# Checking the first part of 0.4

**Problem.** Relayed calls, id tiers, the base, segments and resharding came together. Each had passed its own tests and some seeds.

**Records of real processes.** A recorder with a model of its own sent calls through every interface, under faults, reshardings, erasures, imports and restores.

| commit | runs | values checked | faults | found |
| --- | --- | --- | --- | --- |
| seven, up to 83ec6563 | 18 | 29.8 million | 553, with other operations | calls that hung as a node started |
| a2d2b2cc | 7 | 11.1 million | 176 | events with no key were lost while a shard retired |
| 1a60b7dc | 9 | 13.9 million | 137 | nothing lost or wrong |

The simulator missed that loss, since its random traffic has no event without a key.

**Seeds.** Batches of 120 for each of 28 kinds, from 91000000, on c5f04421 and 8b137698. Two failed, because [shards retire too slowly](resharding.md). None ran on 1a60b7dc.

**Seen, and not yet traced or fixed.**

- While three shards went to one, about 60% of writes were `unknown` or `refused` for 75 s. In another run, 43% were refused during an erasure. The machine was busy both times.
- If two of three folders are emptied about 0.15 s into `init`, the founding never ends.
- A header with semicolons that runs on from a row with commas passes for part of that row, if the rows below it have commas too. This was [fixed later](bugs/s4-bulk2-header-taken-for-a-bad-row.md).
- Several runs stalled for 70 to 340 ms with no steal. The shared disk is a suspect.

**A timing that failed.** The plan was three runs in turn with 0.3's engine, of 12 s for each case. The new build had two more cases, and ran into a limit of 260 s each time, so it gave no figure. These are the old engine's:

| case | `ok` | p99 in ms | µs for an event, with the backlog paid |
| --- | --- | --- | --- |
| one Go client, with reads | all | 1.87, 1.85, 1.81 | 17.0, 17.3, 17.3 |
| HTTP on 1,000 connections | all | 21, 20 (starved), 24 | 33, 34, 33 |
| memory full | 97.9%, 96.3% (starved), 98.0% | | 28, 30, 29 |
