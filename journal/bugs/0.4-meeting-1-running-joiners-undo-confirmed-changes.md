# Lost joiners that kept running undid confirmed changes

**Found by** the test of the fixes to lost maps, on real nodes. [Taking back lost joiners](0.4-twig-3-old-copies-still-cast-out-the-intact-majority.md) brought it. **Fixed in part.**

**How it showed.** Three nodes resumed from snapshots, cut off from two later seats. Once they met, a change of features, `upgrade finish` and two removals were undone. No event was lost.

**Cause.** The joiners outbid from their own map, and took only nodes and erasures from the other.

**Fix.** They take its cluster version too.

**Left.** Changes of features are still undone: [making them again failed](0.4-redo-1-redone-change-overrules-a-rollback.md). So are removals, which we didn't try to carry over: the history that goes on may need the node, and its replacement may be left out. Without the take-back, the joiners' events were lost, which is worse.

**Tests.** `cluster.JoinersThatOutbidKeepAFinishedUpgrade` failed before. `cluster.KnownBugJoinersThatOutbidUndoARemoval` shows the rest.
