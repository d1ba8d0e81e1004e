# A rebuild slows callers if its lender's disk is busy (open)

**Found** in the list of known bugs, from [the timing of copies](../rebuilding-by-copy.md#from-both-peers-at-a-steady-pace).

**How it shows.** In one run on a shared disk, the median went from 2.5 ms to as much as 22 during the copy. On a calm host the p99 only went from 1.2 ms to 3.2.

**Cause.** We take it that the copy's reads compete with the log for the disk. That wasn't traced.

**Not fixed,** and not timed again since a copy [has come from one peer](0.6-K9-a-copy-from-two-peers.md).

**Test.** None, since it needs a real disk.
