# Restarts kept a late observer from being heard

**Found by** reading the code. Values stayed `ok` if all the resumed nodes had restarted before the observer returned.

**Cause.** Only the process that resumed knew of the resume.

**Fix.** Nodes save their resumes, and date what they tell observers. [The decision](../short-resumes.md) has the cost.

**Test.** `sim.ALateObserverIsHeardAfterRestarts` fails without it. It also checks that one older disk, or a word from after the resume, flags nothing.
