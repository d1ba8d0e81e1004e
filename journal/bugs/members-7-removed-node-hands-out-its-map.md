# members-7: a removed node handed out its last map

**Found by** an earlier tester on real processes: a node that joined through it took its own former identity, and never became a member.

**Cause.** Members stop talking to a node when they drop it, so it never saw the map that lacks it.

**Fix.** The refusal of its link says that it was removed. It then fails `/readyz`, says why in `status`, and admits no client or joiner.

**Test.** `growth.ARemovedNodeIsNotReadyAndHandsOutNoMap`.
