# members-7: a removed node handed out its last map

**Found by** an earlier tester on real processes: a node that joined through it took its own former identity, and never became a member.

**Cause.** Members stop talking to a node when they drop it, so it never saw the map that lacks it.

**Fix.** The refusal of its link says that it was removed. It then fails `/readyz`, says why in `status`, and admits no client or joiner. A joiner then asks its next address.
Our first version never fired: the removed node's links were already open, so nothing was refused. A member now closes those.

The same script showed that repeating a finished `remove` exited 1. Accepting any unknown name would tell an operator with a typing error to delete a live node's folder, so the map remembers the last 64 names.

**Test.** `growth.ARemovedNodeIsNotReadyAndHandsOutNoMap`.
