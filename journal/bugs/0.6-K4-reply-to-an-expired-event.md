# The reply to a very old copy can have that copy's own amount

**Found** in [the journal of 0.6](counters-replies-to-expired-events.md), where the counters' oracle was loosened to allow it. No page listed it.

**How it shows.** A payment is weeks old, and a sum has a window of an hour. The reply to a revision of it includes the event once. It may have the revision's amount, and not the first copy's.

**It breaks no promise.** The manual says that the cluster remembers the earliest copy for at least one id memory after it has left the window, and that a later copy then stands for the event in its own reply.
The event is in no window by then, so no read and no other reply differs. Remembering it would keep every row as long as the longest feature needs, on every shard.

**What changed.** We read the oracle against that sentence. It lets a replica forget only a copy that has expired, been pruned, or outlived its feature's window and id memory, which is what the manual allows.
It used to name the stand-ins by their order in time. It now tries every subset of the copies that may be forgotten, and wants exactly what the others come to.
Only for an id with over four copies, of which some are forgotten, does any of them do, since the id files list no more.

**Test.** `counters.AReplyToAnExpiredEventTakesTheCopiesThatAreRemembered`.
