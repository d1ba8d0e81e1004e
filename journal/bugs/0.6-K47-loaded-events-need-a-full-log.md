# Loaded events need the room of a full log

**Still open.** No fix was built.

**Found** in the list of known bugs, from [the work on lean logs](../retention.md).

**How it shows.** A lean cluster that is filled by an import or a restore keeps every event whole for 32 days from the load, however old it is.

**Cause.** A lean log ages a row from the later of its time and its entry's, so that a backup has as long to read it as it has for a live event.

**Weighed.** Pruning each event as it is loaded is a few lines in `ingest.Split`. But a standby's own backup already follows while it loads, and takes what it reads for whole unless it began late.
It would then lack identifiers with no gap, and a feature that is added after a switch of regions would be `ok` and too low. Likewise, a cluster that was founded lean takes all of its log for unpruned until it is that old.
Each load would have to record a gap first, as it does for expired events, and `--complete` must not close that one.

**Test.** `sim.KnownBugALeanLogKeepsAnOldEventWholeOnceItIsLoaded`, which is expected to fail.
