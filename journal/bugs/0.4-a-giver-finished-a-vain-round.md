# A giver that couldn't gain finished a whole further round

**Found by** reading [a slow move](../resharding.md#a-giver-that-couldnt-gain).

**How it showed.** A giver whose log grew six times as fast as its taker took rows spent 50 s on its first round, and 300 s on its second. All that was logged meanwhile was left for the step in which calls wait for the taker.

**Cause.** A round was compared with the one before only once it had ended.

**Fix.** After a quarter of the former round's time, its pace so far stands for the whole. Such a rule was once taken out, for a slow move that had another cause.
Comparing the first round's entries with those left would end it sooner still, but an import's entries are far larger than a live load's.

**Cost.** A taker that stands still for that quarter ends the pursuit early. The move is still right, and copies more while writes go to both shards.

**Test.** `rollout.AGiverThatFallsFarBehindDoesNotFinishItsRound`.
