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

## Still open

Neither has given a wrong answer in a run.

- **Node ids.** Two resumes from one map skip to the same id. With 16 bits and nothing in common they can't be kept apart. A link needs id and name together, and a seat needs the disk's tag, so the two nodes aren't taken for each other.
- **Incarnations.** They jump to the clock in seconds, and by at least 1,000. So a second resume within 17 minutes goes past the clock, and a third from the same log repeats it. A finer clock doesn't fit in 32 bits: at eight a second they would
  run out in ten years. The fix is 64 bits in every notice and reply. It takes a replica that has kept running, cut off, since the second resume, since a restarted one is no longer confirmed.

`cluster.TwoResumesFromOneMapGiveNodesDifferentIDs` and `membership.AThirdResumePassesTheIncarnationsOfALostSecond` show that the numbers repeat, and are expected to fail.
