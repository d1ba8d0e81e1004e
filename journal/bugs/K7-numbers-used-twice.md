# K7: repeated resumes used a number twice

**Found** by reasoning, and for field numbers by an earlier tester on real processes: `ok` 6 for a device that no event had.

**Cause.** A resume lists the versions that it skips, with the number of fields that it shares with them. It took all of them to descend from the version that it resumed from. Those that another resume
had issued can have left it earlier.

| option | outcome |
| --- | --- |
| Never use a field number twice | Impossible: there are 64, and the resumed side doesn't know which were used |
| Events of any other resume keep only the founding fields | Not built: it drops fields that both sides do share, and their counts would be `ok` and low |
| **A shard that has logged the other definitions says what they share** | Chosen. It pleads already when its log and the map disagree, and logs nothing until that is granted. The grant records the *fork* |

**Cost.** The definitions gain a member, and a plea a list.

**Test.** `feature.AFieldThatAnotherResumeDeclaredIsNotTakenForThisOnes`.

## Incarnations

They jumped to the clock in seconds, and by at least 1,000. So a second resume within 17 minutes went past the clock, and a third from the same log repeated it. A finer clock didn't fit in 32 bits: at eight a second they would
run out in ten years. They now have 64, and rise to the resume's term, which is the time in milliseconds. We had put this off as a change to every notice and reply, but those were varints all along.
Only the founding entry needed a new bit. `membership.AThirdResumePassesTheIncarnationsOfALostSecond` failed before.

## Still open: node ids

Two resumes from one map skip to the same id. They have nothing in common but the clock, which doesn't fit in 16 bits, and those bits are part of every stored Raft id. A link needs id and name together, and a seat needs the disk's tag,
so the two nodes aren't taken for each other, and no run has given a wrong answer. `cluster.TwoResumesFromOneMapGiveNodesDifferentIDs` is expected to fail.
