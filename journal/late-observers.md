# An observer that answers after the resume

**Problem.** [Until 0.6](waiting-for-observers.md), a resume waited at most 15 s for [observers](observers.md). One that returned later still had the proof that the disks had gone back, and nobody used it. On four real nodes a count stayed `ok` 5 for 25 events.

| option | outcome |
| --- | --- |
| Wait without end | Not built. Three nodes of four must serve after a power cut, and an older map may not name the observer |
| Judge each disk late, and count the verdicts | Our first plan, not built. One older disk is within the promise, so replicas would have to agree on a count, across restarts |
| Keep each resume in the shard's state, and tell by its incarnation that an observer's word is older | Wrong on paper. The lost history may have used the same incarnations, and the same terms |
| **Judge the resume** | Chosen |

**The rule.** An applied entry is committed, so every sound resume puts its founding entry after it. Nodes now tell observers how far they have applied. A process asks each observer before it tells it anything,
so the first answer is about earlier processes. If that reaches the founding entry of a resume that this process took part in, committed entries are gone. One replica's finding is enough.
It has the map [record a loss](flagging-a-loss.md) of any age, for that shard's keys.

An accepted risk gives up entries on purpose, and an observer that was down may still speak of them. So its word counts only if its incarnation is no older than those that the resume ended.
Without that condition, `sim.ALateObserverDoesNotReopenAnAcceptedLoss` fails.

**Measured.** On four real nodes the count was `stale` 4 s after the observer's start. So it was with snapshots from before its join, and from before `upgrade finish`.

**Cost.** One more exchange with each observer after a start.

**Left.**

- Values are `ok` until the observer returns. Before that, the shard's nodes have the same bytes and messages as after a power cut, when they must serve. No fix exists for that time.
- At first the finding was in RAM, and lost changes of the map were only logged. It is now [a risk in the shard's log](short-resumes.md).

**Tests.** `sim.AnObserverThatReturnsLateHasTheLossFlagged` reads `ok` 0 without the report. `sim.ALateObserverFlagsNothingForOneOlderDisk` guards the other side.
