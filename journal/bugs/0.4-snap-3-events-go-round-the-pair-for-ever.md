# Events went round a pair for ever

**Found by** the test of the fixes for snapshots, on real processes. No release had it.

**How it showed.** After `backup --new` and a longer window, a backup had 20,867 copies of 204 events, and grew on.

**Cause.** A cluster loads its own old events on every arrival, so the other must end their trip by its position. The longer window rewound that of the former backup, which nothing could raise again.

**Fix.** At first a whole pass also undid the rewind of its source's former backups. That left other forms, so [one rule for all](../circling-events.md) has replaced it.

**Test.** `backup.TheEventsOfAFormerBackupStopTravelling`.
