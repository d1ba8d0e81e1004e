# A replay stepped over compacted records without a word

**Found by** reading, when consumers first learned to go back, and shown on 0.6 by following that lead.

**How it showed.** Ten payments with one record key were consumed and then compacted, and the nodes went back to snapshots. The consumer logged its replay at the level INFO, and the count was `ok` 1.

**Cause.** Holes below the group's furthest offset weren't examined, since the group had consumed them once.

**Fix.** Every hole is examined. One in a replay that is no aborted transaction gives the error that a replay past retention gives, with the time since which events may be lost.
The consumer goes on. Exiting would stop every group on a compacted topic at each power cut, which loses nothing.

With `--skip-deleted`, compacted records were skipped in silence, and now get a warning like other losses.

**Cost.** A replay over aborted transactions reads them twice, as a first reading does, and so does a consumer with `--skip-deleted`.
A member that takes over in the middle of a replay doesn't know which break began it, and names the cluster's first.

**Test.** `kafka.NoRecordIsSteppedOverWithoutAWord`.
