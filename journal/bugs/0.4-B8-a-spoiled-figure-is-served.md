# A figure that bad RAM or a bug spoils is served until the next comparison

**Found** in the list of known bugs. **No fix can end it.** `counters.LimitAWrongFigureIsServedUntilItIsCompared` shows it.

**Why not.** Take two runs. In one, a caller sends the amount 6. In the other it sends 7, and a bit flips in the node that has just read the request. From then on every node's memory, disk and messages are the same in both,
so whatever gives `ok` 6 in the first gives it in the second. A flip in the reply's buffer, after the last check, is the same case at the other end. And a bug in the counting is in every replica, so they agree.
The promises are for machines that crash or are cut off, and not for those that compute wrongly.

**What could be narrowed.** Each part that the [check for one flipped bit](../bad-ram.md) misses was read again, to see whether a fault there outlasts a comparison.

| part | what finds a fault in it |
| --- | --- |
| A record of 1 KiB or more, which is kept in pages | The check of resident records, after each comparison |
| A run's filter, which then hides a key | The same check: a key that the workers took to be in no run is a difference |
| The index of ids | Only the wrong count that it leads to, which the comparison or that check finds |
| Runs that a replica copied from a wrong peer | Copied runs are no second opinion, so the copy differs from the third replica, or audits itself |

So each ends at a comparison. Parity for pages, filters and the index would make those rarer and not end any, at a cost in every event. We didn't build it, since memory with error correction covers them all, and also the two cases above.
[Comparing two replicas' values in each call](../what-no-node-can-tell.md#bad-ram) would find a wrong figure sooner, but would still serve it once.

**Since then** it is listed as a [limit](../../docs/limits.md).
