# Flagging what an accepted risk may have lost

**Problem.** After `accept-risk`, counts that lacked events were `ok`. It is the only way back from two lost disks, so the way back gave silently low counts.
Testers also showed that "the last events" could be a shard's whole history, and that later features and backups lacked events which an intact shard still counted.

## Where the loss is recorded

| option | outcome |
| --- | --- |
| A gap in the definitions, as an import leaves | Not built: values would be `unavailable`, for every key |
| A new list that coordinators read | Not built alone: 0.4's nodes and clients would ignore it, and exports, backups and `accept-loss` would each need new code |
| **A `coverage.Gap` under a made-up cluster name, and `Map.Losses` for the details** | Chosen. All that handles a forced promotion handles this. `Losses` only narrows the flag, so a reader that ignores it flags too much, and never too little |

## A true age

| option | outcome |
| --- | --- |
| The time of the surviving log's last entry | Wrong on paper. Events are acknowledged before they are logged, so an earlier one can be missing |
| A small file, or the log's note, with the replica's own proof | Not built: the emptied replica may be the leader that reports the loss, and has neither |
| **The leader logs its proof** | Chosen. It is a new step of the backfill entry, which 0.4 passes over. One entry every 10 s, and one when a shard falls quiet |

A log with no such entry, or one that missed the retiring of a shard, may lack events of any age. We first meant to make those values `unavailable`. But an age that reaches back
past the window's start is true too, and the value is still a lower bound. So they are `stale` as well.

## Callers with an earlier map

The usual fence refuses earlier definitions. New ones reach callers only once every shard has logged them, so one shard that is still down would have kept a resumed one from answering.
Instead, a node refuses a call to that shard whose map is older than the loss. It has just sent the new map on the same connection.

## Events that other shards hold

| option | outcome |
| --- | --- |
| Backfill every family anew | Not built. It flags every key, and throws away intact shards' counts of imported events whose home is lost |
| **The other shards offer the rows that they have of the shard's keys** | Chosen. It is one more rule in a backfill's pass, and reads only what was logged since the loss |

We first offered those rows as a backfill's, which are all logged. With repeated losses and reshardings, a move in `reshardrisks` 10 then didn't end in time, and the seed took 189 s.
They now go as deliveries, of which a leader logs only those that it lacks. The seed passes in 41 s.

## Cost, and what is left

- Values stay flagged after all events have come back, since nothing proves that. An operator ends it with `accept-loss`. That holds for a standby which has restored everything again, too.
- If the shard's leader or the control shard's runs 0.4, nothing says which shard it is or since when, so every key is flagged, at the greatest age.
- Two sides that can't reach each other can still both serve. What the hidden side takes after the loss was recorded isn't flagged once the gap has passed or been closed. It comes back when its logs are [handed back](giving-up-a-log.md).
- A new event of an erased identifier is refused while it may replay a lost one, as after a forced promotion. If a loss has no age, that is every erased identifier. Taking the event could undo the erasure.
