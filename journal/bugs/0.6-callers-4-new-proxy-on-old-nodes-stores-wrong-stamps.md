# A new proxy stored the stamps of a wrong clock on nodes of 0.6

**Found by** a test of the changes to stamps, on real processes. A proxy of 0.6 refused them.

**How it showed.** A proxy's clock was set back by 4 s. Ten payments in a row were stored 4 s early, and the tenth's count of 2 s was `ok` 1.

**Cause.** The client had left all judging of stamps to the nodes, and those of 0.6 judge none.

**Fix.** Until the cluster is at version 4, a client whose clock is in doubt first sends the probe that it already had for mistakes. It applies the nodes' rule to the time in the answer. Resends do the same.

**Cost.** Such an event takes one more round trip. Until `upgrade finish`, a machine that has stood still with its clocks isn't in doubt before a node has dated one of its calls, so its first stamps may be 5 s behind, as in 0.6.

**Test.** `client.AClientInDoubtJudgesItsOwnStampsBesideNodesThatJudgeNone`.
