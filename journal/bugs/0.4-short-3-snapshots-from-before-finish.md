# Copies from before `upgrade finish` never ask a late observer (open)

**Found by** the test of [the fixes for late observers](../short-resumes.md), on real processes, in two runs of two. Release 0.4 has no observers at all.

**How it showed.** Three of four nodes went back to snapshots from before `upgrade finish`, and resumed while the fourth was down. An erasure brought their map to its version. It returned, and a count stayed `ok` 2 for 10.

**Cause,** by reading. A node asks observers only once its own map has cluster version 2, and the fourth's map wasn't later, so nobody took it.

**Left to try.** An observer that holds any word knows that version 2 was active, and can say so. There is no test yet.
