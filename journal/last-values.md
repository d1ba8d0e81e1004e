# Last values

**Problem.** Three of 62 published fraud rules need a key's last events: two of impossible travel, and "this device isn't among the last 20 good logins".
The first two took a `max` of time and place packed into one integer, and the third couldn't be written.

**Choice.** `last` and `same` keep one short list for the whole window: the newest events by time, each with its id's hash and its value. Two lists add up to the newest of both, so records still merge across runs.
The window is applied on reading. [The manual](../docs/counting.md#last-values) has the rules.

## Options

| question | passed over | chosen, and why |
| --- | --- | --- |
| Where the events are kept | A list in each bucket, as extremes have | One list. Expiry only ever takes its oldest events, so no bucket is needed, and a busy key's record stays small |
| Ties in time | By value, as for extremes | By the id's hash. By value, `last: lat` and `last: lon` would pick different events |
| A copy that is taken back | Recount every time | Two spare events, or eight with `revisions: latest`. A list that runs short is flagged `correcting`, and recounted by the log's index from the newest events backwards |
| The member of a `same` | Its hash | 8 bytes of its mark, which a tombstone has too. So a read can tell that a list has an erased member |

## One event, in several groups

A group reads two fields at most, so a key's last values may be in several groups. Two things could make those disagree:

- With `--leave-keys`, the low bits of a record's key choose the replicas that count it. Groups with a `last` now take those bits from the key's fields alone.
- A replica sends the values of resident keys before those of cold ones, and a coordinator takes each group from the first to answer. The simulator found that in 3 of 20 seeds, without the switch.
  If the definitions split a key's last values, a replica now sends a frame's values all at once. Other clusters are unchanged.

## Cost

Medians of three alternating runs on two cores of a busy machine, where runs of one kind differed by up to 70%.

| | `sum` | `last` | `last`, `nth: 64` | `same` of 20, `exclude_current` |
| --- | --- | --- | --- | --- |
| ns to count and read, on a hot key (`BenchmarkKinds`) | 258 | 330 | 707 | 643 |
| on a quiet key | 311 | 317 | 870 | 678 |
| µs of a node's CPU for an event, on 100 hot keys | 16.7 | 13.5 | | |
| on 400,000 cold keys with five events each, just after a restart | 17.6 | 19.2 | | |

The node had that one feature, took 400,000 events from the Go client, and was timed through the recompute that followed.

## Left

- A backtest has no hashing secret, so it may break a tie of one millisecond the other way.
- Features with different `place_by` are on different shards, which may see a simultaneous event at different moments. Release 0.7 [places them alike](bugs/0.6-leads-21-last-values-of-two-events.md).
