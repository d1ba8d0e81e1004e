# Attempts that only a taker had stored passed a limit

**Found** by the simulator's `reshardrisks`, on two of about 14 fresh seeds: 435375005 and 435376002 on f3a5c400. In the second, two attempts saw a count of 1, and twenty a count of 13 or less.

**Cause.** In the step `switched`, a write goes to both shards and reads from the taker. With the giver down, its outcome was `unknown`, but its values were `ok`, so a scorer could let it through.
An accepted risk then takes the resharding back to `copying`, which reads from the giver. That lacked those attempts, so later ones counted without them. No acknowledged event was missed.

| option | outcome |
| --- | --- |
| Excuse it, since a risk was accepted | Not taken. That covers only what the absent disks held, and these attempts came after those had gone |
| Go back only once takers have delivered what they owe | Not built. It changes the protocol, and has the resume wait for another shard |
| **The taker's values are `stale` unless the giver has stored the event too** | Chosen. It is the rule for an attempt that no majority has stored. Only writes that are `unknown` anyway are flagged, in one step |

`sim.AnAttemptThatOnlyItsTakerStoredPassesNoLimit` broke the limit before the fix. Both seeds pass with only this change.
