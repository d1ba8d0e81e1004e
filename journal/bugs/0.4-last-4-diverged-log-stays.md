# A diverged log with other definitions stays, and holds up erasures (open)

**Found by** the test of [handing such logs back](0.4-short-4-diverged-log-deleted-unread.md), which caused the wait. Before, the log and its events were deleted.

**Cause.** The hand-back waits for the map to reach the log's version of the definitions, which nothing brings about. It also stops if [their names differ](0.4-last-1-hand-back-reads-one-field-as-another.md).

**Left to try.** Have a diverged log make its shard log a shortfall. That records the loss, flags the values, and tells the two histories' definitions apart. There is no test yet.
