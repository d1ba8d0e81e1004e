# K67 and K76: excuses that fault tests were given after failing

**Found** in the list of known bugs. They were read again by someone who hadn't written them. Both seeds pass today, but seeds move with the code, so their scenes are what counts.

| failing run | scene | verdict |
| --- | --- | --- |
| `features3` 19000645 | A run is damaged, and first read while another node is down | The product was at fault, and is [fixed](K48-K49-damage-beside-another-fault.md). `sim.AnUnreadableRunFlagsNothingWhileAnotherNodeIsDown` stages it, and allows no flag |
| `aging3` 830201089 | A replica finds damage while the others are sound, leaves to rebuild, and a second node fails during that | The test was at fault. Two replicas of three are then out, so flags are right. The excuse is as narrow as it can be: it waits only for a node that has logged damage and fails `/readyz`, and every value is still checked |
| a resume after `accept-risk` took over 8 s | The log is on one disk, and must be copied | Still [open](K51-resume-waits-for-a-copy.md), with a test that is expected to fail |

A replica that kept answering while it rebuilt would cure the second, but would need two sets of files open at once. It already waits until the others can spare it.
