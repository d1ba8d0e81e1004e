# The fault test's checker excused too much

**Found by** reading its excuses for erasures and dropped features beside the manual.

| it passed | it now asks |
| --- | --- |
| `erasing` in the reply to any write that an erasure touches, even before that began | The erasure has begun, and the value is the erased key's. The event was known by its id, or the key has been used since |
| `erasing` on any `distinct` count, and on the erased key, until the sweep | The key had that member, or has an event from after the erasure's start |
| A retry that wasn't called a duplicate, if its key was erased at any later time | Only once the erasure has begun |
| An event during an erasure that counted at some times and not at others | From the erasure's end, it counts as the final log has it |
| Either fate for a new event, if any copy of its id was early, even a refused or later one | Only a copy that may have been logged by then counts |
| Either fate for a copy that brings the erased identifier to an id from before the erasure | It loses the identifier |
| Any flag on a dropped feature, or its absence, until the faults beside it had ended | `unavailable` only: `backfilling` while it is being added, or `catching_up` with no age. It is back once `apply` has returned |

**Test.** `check.OperatorsChangesExcuseOnlyWhatTheyCause` has eleven more cases that the former checker passes wrongly.

**What then failed.** Our first version allowed only `backfilling`. But a caller that hasn't heard of a drop still asks for the feature, and gets `catching_up` for about a second.
That is no worse than the missing value that follows, and the simulator allows the same.

Twelve runs with 54 erasures and 12 changes of features, all under faults, then passed. They had 635,000 requests, of which 6,153 met `erasing`.

**One failure that no excuse concerns** isn't traced. With one node of three down, a second answered almost nothing for 3.5 s, from just after it began a recompute, and 355 requests failed.
The four cores were also running another cluster's final reads, a compiler and the simulator. The stall ended at the time of a tombstone that was dated 3.9 s ahead, so we suspected that.
But over 30 later ones were 4 to 19 s ahead, and failed nothing. The same seed passed three more runs. Our guess is [a starved thread](K69-starved-threads-stopped-the-node.md).
