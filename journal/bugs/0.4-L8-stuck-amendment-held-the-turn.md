# One shard's stuck amendment stopped erasures on the node's others

**Found by** reading the code, and confirmed in the simulator.

**How it showed.** An amendment met damage while a peer was down, and kept the node's turn for long jobs. No other shard there could amend, sweep or audit itself.

**Cause.** Only success, or closing the files, gave the turn back.

**Fix.** An amendment gives it back as soon as its counters are stuck.

**Cost.** [After a mend](0.4-storage-2-erasure-blocks-mending.md) it goes on without a turn, so two long jobs may overlap.

**Test.** `sim.AnAmendmentThatMeetsDamageGivesUpTheNodesTurn`.
