# After `accept-loss`, an erasure missed the lost region's events that were dated ahead

**Found by** the test of the operator's tools. London stored two events that were dated 45 s ahead, and was lost. Dublin ran `promote --yes`, `accept-loss` and `erase`. When London's final backup came, the card counted 2.

**Cause.** An erasure is dated past whatever an open gap may hold. `accept-loss` closed the gap, though the region could still return with its events. An accepted risk's gap was already counted after its closing, and a promotion's wasn't.

**Fix.** A gap remembers that an operator's word closed it, and an erasure goes by those gaps too. Counting every closed gap would have made each erasure take a minute after a planned switch, for nothing.

**Cost.** An erasure within a minute of a forced promotion takes up to that minute, as it does before `accept-loss`.

**Test.** `admin.AnErasureCoversWhatALostRegionMayHaveDatedAhead`.
