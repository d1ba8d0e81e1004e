# `explain` stated a reply that was never served, after a late erasure

**Found by** the test of the operator's tools, on 0.6.

**How it showed.** A promoted region served `ok` 4. It then restored an earlier erasure of that card, and `explain` said "1 had this value".

**Cause.** An erasure that was dated before the reply was taken to have been in effect by then. One from another cluster may come at any later time. The check for a distinct count's members assumed the same.

**Fix.** A reply has the doubt `erased` if an identifier of its key was erased inside its window or the id memory before that. A missing member casts doubt if anything was erased after its event.

| option | outcome |
| --- | --- |
| Keep the time at which each tombstone came | Not built. It changes the format of tombstones, for the sake of one line of an explanation |
| Doubt only on a cluster that has restored | Not built. An imported export and a kept log bring tombstones too, and the map doesn't always show those |
| **Doubt whenever an erasure reaches into the window** | Chosen |

**Cost.** For one window after an identifier is erased, its new replies are recounted but not stated. For a lifetime feature that is for good.

**Test.** `sim.NoReplyIsStatedIfAnErasureOfItsKeyReachesIntoItsWindow`.
