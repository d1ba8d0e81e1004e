# A newer disk's log was deleted unread

**Found by** the test of [the fixes for late observers](../short-resumes.md). Release 0.4 kept that log, so it came with [handing logs back](../giving-up-a-log.md).

**How it showed.** Three nodes resumed from snapshots. One then returned on its right disk, before any observer. It gave up that log and deleted it, and an export had 24 of 120 events.

**Cause.** A kept log was read only for the losses in the map, and nothing had recorded this one.

**Fix.** A log that has diverged from its shard's shows a loss by itself. It gets a note as it is kept, and is handed back whole.

**Cost.** That reads all of the log. The loss is [recorded](../two-histories.md) first, so values are flagged.

**Test.** `sim.ANewerDiskHandsItsEventsBackThoughNoLossIsOnRecord` failed before.

**Going back.** A real node of 0.4 started with that note in a kept log and in its live one, and counted rightly. It deleted the kept log at the next erasure, as it does any.
