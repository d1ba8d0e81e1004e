# One start from another log erased the evidence against a folder

**Found by** `left3` 600013040 at `b9e6da0d`, one of 27,000 fresh seeds. Acknowledged events were lost.

1. Two nodes went on from copies of their folders, and stored events. The third had saved their new [homes](folders-left-behind.md), but logged none of that.
2. One of the two then started from a second copy of its old folder. It was found out, and its log took a new tag.
3. Both went back to their first folders. Only the other one was found out. So the shard resumed as if one disk were lost.

**Cause.** A replica kept one record for each peer, and a beat with another tag replaced it. So step 2 erased the home that told against the old tag.

Staging it showed three siblings, each with a low `ok` value. An empty folder in step 2 does the same, as after a start without its volume.
And the same record has the index that tells against [older disks](K1-older-disks-after-a-reboot.md), so those passed too. From its code, 0.3 has that part of the fault.

**Fix.** A replica keeps what it has heard of a node's former logs, until its own log shows the node to have drained in a later incarnation. It reminds the node of each.
The note and the beat already held lists, so no layout changed, nor did the resume.

| option | outcome |
| --- | --- |
| Keep only the record of the log that holds the seat | Not built: a replica that is behind doesn't know which log that is |
| Remind a node only of the log that it last spoke from | Not built: the first beat that it hears after going back would lack the reminder, and one beat can let a resume begin |
| **Keep them all, and send a reminder for each that has moved** | Chosen. A cluster in which no folder was replaced pays nothing |

**Tests.** `sim.RuleAFolderThatWasLeftIsFoundOutAfterItsNodeHasRunFromAnotherLog` and `sim.RuleAnOlderFolderIsFoundOutAfterItsNodeHasRunFromAnotherLog` failed in all four cases before.
The seed has the same faults up to step 3, where both folders are now found out. So it doesn't pass by having shifted.

## The search's other failure

In `demoted3` 600009021, a replica read a flipped byte while the final audit ran, and the audit passed. The examiner then asked that replica for its log, and took the refusal for lost events.
It now waits for the repair and audits again, as it does when the audit itself meets the byte.
