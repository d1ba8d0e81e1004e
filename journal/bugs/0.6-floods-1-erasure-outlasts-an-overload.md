# One erasure stayed uncorrected for as long as an overload lasted (open in part)

Found by the test of overload with faults. 0.6 has it too. Three nodes of one core were offered 80,000 calls a second for 100 s, and then an identifier with 12 events was erased. The `distinct` counts that had it were still `erasing` 45 s later, and `ok` 6 s after the load stopped. No value was wrong.

**Cause.** [Erasing by key](../erasing-by-key.md) assumed that few rows are provisional, and counted all of them again. Under overload the recompute is starved, so that was every row since the overload began. The amendment then chased the stream, and each pass gained only a factor of two or three. [An earlier fix](0.4-B19-erase-waits-for-the-load.md) had made it press, which doesn't make the work smaller.

**Fix.** An amendment spares the provisional runs that it can't change (`counters/sparing.go`). It counts only the first again, since its voids must join a run that has entries. It reads the rows of the others, and keeps those runs if all of this holds:

- The amendment has only voided records. If another copy or an older event takes an erased one's place, later runs may have that member too.
- No row of theirs has an erased identifier, or the id of an erased row.

Then nothing that those runs rest on has changed. Otherwise it counts them, as before. While erasures keep coming the recompute has no turn, so then each amendment counts them [as far as its own erasures](../erasures-in-rounds.md#amendments-that-follow-each-other).

| option | why not |
| --- | --- |
| Hold the stream back once a pass fails to halve what is left | It proves an end, but has one erasure refuse other callers' writes, and the time still grows with the overload |
| Find those rows by the indexes of the log and the ids | Recent entries have no index but one in RAM, which may be full. A scan trusts nothing |
| Amend the provisional runs by key too | They are counted under mixed erasures, so what to take back isn't known |

**What is left.** An identifier that was in use during the overload, or that a `same` compares, still has the backlog counted. The scan grows with the backlog too, though it sorts, looks up and writes nothing. We didn't time it.
The same chase kept an emptied node unready for 89 s, in a run with many faults: two profiles a minute apart both found it in a pass.

The script was run once more after the fix, and the counts were corrected under load, 31 s after the command returned.

**Tests.** `counters.AnAmendmentSparesTheProvisionalRunsThatItDoesNotConcern`, and `counters.EveryReadAgreesWithARecountAmidErasuresBehindAStarvedRecompute`, whose first 100 seeds spare runs 73 times.
`counters.KnownBugAnErasureOfACardInUseHasTheWholeBacklogCounted` shows what is left.
