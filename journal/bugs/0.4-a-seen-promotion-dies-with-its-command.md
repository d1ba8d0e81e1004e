# A promotion that a look had seen died with its command

**Found by** reading [the fix that remembers it](0.4-return-2-seen-promotion-is-forgotten.md), and shown on real nodes.

**How it showed.** A region returned without its control shard. One command found the promotion in the standby's backup, but couldn't demote the cluster. That store went away, the next command vouched, and the region said `ok`.

**Cause.** The finding was only in the command's memory.

**Fix.** The look first writes the mark into the region's own backup, which every later look must read. That costs one write. If it fails too, the finding is still only in memory.

**Test.** `history.APromotionThatOneCommandHasSeenStopsTheNextFromVouching`.
