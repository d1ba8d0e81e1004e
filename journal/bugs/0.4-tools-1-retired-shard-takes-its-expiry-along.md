# A retired shard took the knowledge of its expiry along

**Found** by the test of the operator's tools, on real processes; 0.4 has it too. A cluster grew, and then lost its first shard to `node remove`. `explain --at` gave 0 for a reply that had said 5, and a 7-day feature that was added later counted five replays as `ok`.

**Cause.** A log shows expiry only by its first entry, and the shard that remained was young. The retirement recorded a gap, but left out when copies had expired, on the guess that a later backfill would note that. It can't, since it too asks the logs.

**Fix.** The retirement notes it, and so exports and backups carry it. It is the start of the log less the longest id memory, so a later feature waits exactly as long as if the shard had stayed.
The first try went by the shard's report alone. That stays at the old start after a window is lengthened and its gap closed, so the next import would have opened the gap again.

The other readers of a log's first entry were read too. Exports and backups add the map's gaps to it. Audits and present explanations need only what every log keeps, and allow for the id memory.

**Cost.** None in formats. A retirement that a node of 0.4 ends leaves only the gap.

**Test.** `cluster.WhatARetiredShardLetExpireStillHidesReplays` failed by six days. The script passes 3 of 3.

## The lead of 0.4's aged backups

A backup, export or restore of 0.4 notes only a gap, and `explain --at` took the time before it for empty. Where no expiry is noted, it now takes the type's gap less the least id memory, which is how 0.4 made the gap of an expired row.
That also refuses times that the log may in fact cover, between a longest window and a retention before the restore: nothing says how far it goes.
A history that was kept for shorter windows with the same id memory had a note that was too early, so the start of the history bounds it as well.

`admin.APastWindowIsRefusedIfItsEventsExpiredBeforeTheLastReleasesRestore` was the expected failure, and `feature.AnExportTellsOfWhatExpiredBeforeAWindowWasLengthened` has the second case.

## The lead of idle logs that didn't expire

The scripts leap five times by 20 hours, three seconds apart, and then wait for a retention of 25 hours to pass. In 4 runs of 80 nothing had expired 12 s later. In 202 runs of a build that printed why, something always had.
The three that we looked at had two to four files, though a file closes after an hour. So the log's time had missed some leaps, and a file is dated by the first agreed time after it.
We take this for an effect of the leaps, each of which follows an event before that is logged, but didn't prove it. It only keeps events longer, and nothing was changed.
