# Restarts kept a late observer from being heard

**Found by** reading the code. Values stayed `ok` if all the resumed nodes had restarted before the observer returned.

**Cause.** Only the process that resumed knew of the resume.

**Fix.** At first, nodes saved their resumes and [dated what they told observers](../short-resumes.md). Resumes are now [in the shard's state](../two-histories.md).

**Test.** `sim.ALateObserverIsHeardAfterRestarts` fails without it. It also checks that one older disk, or a word from after the resume, flags nothing.
