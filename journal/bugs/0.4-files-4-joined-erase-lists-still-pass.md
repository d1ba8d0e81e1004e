# Some joined erase lists still pass (open)

**Found by** the test of files and Kafka.

**How it showed.** The first list had no last line end. `erase` exited 0, and left its last card.

**Cause.** A cell that ends in a name passes if it is as long as the others, or if the name is `ip` and the next cell is no address.

**Why it stays.** A key may be any text, so each such file has the bytes of a sound one. We built no further check. Left to try: look for an address anywhere below, whatever the length, which would show two of the three forms.

**Test.** `velocity.KnownBugSomeJoinedListsPassForOne`.
