# s4-history-2: `node remove` never ended while another holder's replica was closed

**Found by** the tester who recorded histories. With five seats and one disk full, the removal of another node moved its seats and then waited without end. It ended once the full node was killed.

**Cause.** [The fix of tools-2](tools-2-drained-node-still-needed.md) waits until no running node's replica relies on the leaver. A replica that an error has closed kept its last state, and went on naming it.

**Fix.** Such a replica names nobody, like a node that is down. So it also no longer counts towards the majority that the commands must hear from, and nor does any other that is still opening.

**Cost.** A failed replica's disk may still name the node that has gone, as that of a node which was down may.

**Tests.** `sim.ANodeIsRemovedWhileAnotherHoldersFilesAreClosed` and `velocity.OnlyOpenReplicasShowThatANodeIsNotNeeded` failed before. The tester's script passes.
