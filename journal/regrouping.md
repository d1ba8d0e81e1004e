# Features that are added one at a time

**Problem.** A family never changes, so each `features apply` made one of its own. 58 features on one key were 58 records for every event, in place of eight, and the 59th found no slot.

| option | verdict |
| --- | --- |
| Store several families' records under one hash | It saves table entries and run entries. But each family would still be described, judged, sorted and answered by itself, and still take a slot. Not built |
| Let a family grow, with a `Since` and a mask for each feature | The backfill is no longer than today's. But records of several shapes would live under one tag, callers with older definitions would get figures that they can't count, and rows would need a new mark through delivery, packing, pruning and the audit. Dropped features would still never go. Not built |
| **Give the new family understudies for the key's older features, backfill it, and change places** | Chosen. It is all in the definitions, and the end state is what adding them together gives |

Each change still has its own slot, `Since`, chains of copies and retention, so no backfilled row is taken for its old copy. No format changed, and a cluster that is already fragmented is mended by its next changes on that key.

**The former family must outlive the change of places by one fenced version.** Dropped at once, it answered `catching_up` to callers that hadn't heard of the new map, which the simulator's test shows.

**A regrouping can cost a far longer backfill.** A feature of a minute needs a day of the log, and an understudy for 30 days needs 62. So a family takes in only features that at most triple its reading.
Long features take in short ones, and a key keeps at most one unfilled family for each such class of window.
We also considered regrouping afterwards, in the background. At Tallowmere's size that is hours of backfill, unasked, for one record an event.
A cluster does it only [where far more is gained](placing-and-splitting-groups.md).

**A backfill used to bring only the events that count.** A regrouped key then no longer called the retry of a filtered event a `duplicate`. It now gets those too.

An understudy takes over only if the log gave it as much of its window as its feature has. Families from before an accepted risk stay as they are, since they may count events whose homes were lost.

## Measurements

The reference features and 58 more on the card, with windows from 1m to 30d in turn. One node imported 500,000 events over 21 hours and recomputed. Each row is one run on a busy machine, by the node's CPU time.

| | families | CPU, s | runs, MB | all data, MB | the 59th |
| --- | --- | --- | --- | --- | --- |
| before, together | 13 | 28.9 | 104 | 154 | |
| before, one at a time | 64 | 51.2 | 251 | 318 | refused |
| first version, together | 13 | 26.4 | 103 | 157 | |
| first version, one at a time | 16 | 27.9 | 121 | 186 | taken |
| final, together | 13 | 26.5 | 76 | 125 | |
| final, one at a time | 14 | 24.0 | 81 | 144 | taken |

The first version took in only whole families, so two of six features each stayed apart for good. Now what doesn't fit goes to a second new family.
The disk figures of different pairs can't be compared, since they depend on which runs had been merged.
