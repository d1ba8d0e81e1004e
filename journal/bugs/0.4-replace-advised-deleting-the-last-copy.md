# `node replace` advised deleting the last copy

**Found by** a reading of the command's messages, and shown on real processes. After `accept-risk` a count was `stale` 5 for 15. Replacing the absent node, which had the other ten, ended with "delete its data folder".

**Cause.** The advice assumed that the shards have all that a leaver had.

**Fix.** While a loss's gap is open, it says to keep the folder. The runbook says how a member hands back a removed node's logs. Done so, the count was 15.

**Cost.** The advice is also given for a node that had nothing of the loss.

**Test.** `velocity.ARemovedNodesFolderIsToBeKeptWhileALossIsOpen` failed before.
