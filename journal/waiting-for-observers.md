# A resume waits for its observers

**Problem.** After reboots, only an [observer](observers.md) can tell that most of a shard's disks are older copies. A resume waited 15 s for one, and then served.
On four real nodes, with three on copies and the fourth down, 0.5 said `ok` 5 for 25 events. It [flagged them](late-observers.md) only when the fourth returned.

The limit kept a promise: a shard serves once its own nodes run. But the cluster knew that someone could tell, and guessed. Where it has to guess, it should refuse, and leave the choice to an operator.

| option | outcome |
| --- | --- |
| A longer limit | The same wrong answer, later |
| Serve, flagged, until an observer answers | Not built. It needs a new kind of gap that opens and closes by itself, and events would go into a history that may be lost |
| Take the limit out of the one flag that beats had. A prototype did | An accepted risk waits while that flag is set, so it needed a timer of its own, which missed nodes that had just started. And a founder on 0.5 would never have obeyed `accept-risk` |
| **A second flag, without a limit** | Chosen. The first still says that an answer may be on its way, for 15 s. The second holds back any resume but an accepted risk. Release 0.5 passes over it, so it needs no cluster version |

A drained observer keeps the 15 s. A drain is how an operator prepares to switch a node off, and that shouldn't turn the next power cut into a loss on record.

**Measured.** In the same scene the count is now `unavailable`, and `status` and the log name the fourth node. If that returns, the shard says that too many disks are lost. After `accept-risk` the count is `stale` 5 either way.

**Cost.** After a power cut, a shard stays down while all its observers do. Where they hold seats, their own shards wait for them already. It is new for a spare node, and for a dead one that nobody has removed.
An operator who can't bring one back accepts the risk, and then the loss.

## Copies from before the fourth node joined

Their map has three nodes and no observers, so they wait only 2 s for a later member's call. That wait can't lose its limit, since those disks are byte for byte those of a cluster of three after a power cut. Every such cluster would then need an operator.

We looked for something outside the folder that knows better. `--peers` lists only the first nodes, and the witness is gone. So it stays an assumption: most disks don't go back while all that knew better is silent.

The operator who restores a folder does know, and can say so with an empty file `lost`. That already worked, as a full disk's way to note a loss. On three real nodes the count was `ok` 5 for 25 without the file, and `unavailable` with it.

**Tests.** `sim.OlderDisksWaitForAnObserverThatStaysDown` was a known bug. `sim.AnObserversReturnEndsTheWaitAfterAPowerCut` and `sim.AResumeWithoutItsObserverTakesAnAcceptedRiskAndIsFlagged` have the two ways out. `sim.RestoredFoldersThatAreMarkedLostAskForAnOperator` has the file.
Scenarios that needed a resume without the observer that knows now drain it, or start another that has forgotten.
