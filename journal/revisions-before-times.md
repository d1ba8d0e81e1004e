# Revisions before times

**Problem.** [Revisions](revisions.md) began with the rule that the earliest time wins before any number. [An import in whole seconds](bugs/0.6-field-10-history-in-whole-seconds-undoes-revisions.md) then undid every live reversal.
Loading an event that was also sent live must change no count, and two systems rarely agree on a millisecond.

**Choice.** In each feature an event has the time of its earliest copy, and the value of the copy that ranks first: by revision, then by time, then by value. Without revisions that is the old rule.

## Options

| passed over | why |
| --- | --- |
| The highest revision gives the time too | A late revision could move an event into a window. The earliest copy could then expire while the event counts, and a rebuild would differ |
| Take times within a second for equal | It isn't an order, and it misses a library that stamps two seconds after the database |
| Have the import report such rows | The value stays wrong, and Kafka and restores don't report |
| Change only features with `revisions: latest` | It needs no change in extremes or in carrying. But a history of last states would still change a sum of first amounts |

## What the old rule bought, and how it is kept

| it gave | now |
| --- | --- |
| The log's expiry changes no winner in a window | An event is in a window only if its earliest copy is, and every other copy is later. So none of them has expired |
| Id files list the copy that counts | A chain has one more link, its winner, which they list too. It is nearly always the first copy |
| A recount of a short list asks only about its best copies | The earliest copy brings an event in. In a `last` or a `same` its place doesn't depend on its value. In a `max` or `min`, every revision above 0 in the bucket is judged first, since a later copy may give it another value |

`feature.EventsOf` divides copies into events for the audit, `explain`, the recount and the carrying. The request path keeps its own chains, and the oracles restate the rule.

## Clusters of 0.6

A group's records depend on the rule, and replicas of both releases must write the same runs. So the rule belongs to the group. The definitions have one number, `revisions_first_since`: groups of that version or later use the new rule.
`upgrade finish` sets it to the next version. The older groups are then misfits, and are replaced through understudies, so no value is flagged. A group of plain counts stays, since both rules give it the same.
If the cluster has no revision field, the number is 1 and nothing is backfilled.

We passed over changing the rule in place. Every replica would have had to rebuild its runs at the same entry.

## Left

A group that can't be replaced keeps the old rule: one of lifetime features, and one that is older than an accepted risk. `velocity features diff` names such features. Adding one again under another name gives it the new rule.
