# A former cluster's tombstones erased keys of a new one

**Found by** the test of [the fixes for late observers](../short-resumes.md). No release had it.

**How it showed.** A folder was cleared by hand but for its tombstones, and a new cluster was founded under the same secret. When that node restarted, a count fell from 5 to `ok` 0.

**Cause.** A node now offers tombstones that the map lacks. One without a map forgot its own only in memory, and loaded them again at its next start.

**Fix.** It removes their head before it saves any map.

**Test.** `sim.AFolderWithoutAMapForgetsItsTombstones` failed before.
