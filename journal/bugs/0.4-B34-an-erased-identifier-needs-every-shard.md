# B34: a once-erased identifier is refused while any shard is down (open)

**Found** in the list of known bugs. No value is wrong.

**Cause.** A new event and the replay of an erased one differ only in whether some shard saw the id before the erasure. The shard that is down may be the only one that did, and the others then hold the same in both cases.

| option, judged by reading | why not |
| --- | --- |
| Ask only the shards of the event's keys | The first copy may have had other keys, and its replay would bring the identifier back |
| Store it without the identifier | A new event would be missing from that key for good |
| Store it, flag the key, and settle it when the shard returns | Left to try. It needs an erasure of one event, and a flag on every key that has the identifier as a member |

**Test.** `sim.KnownBugAnErasedIdentifierNeedsEveryShard`.
