# L6: a restart forgot that an entry had brought an erased identifier back

**Found by** a reading of the code. The simulator showed it with an entry that was proposed by hand; we didn't get a real leader to lag that far.

**How it showed.** An entry with the hash was applied after the sweep, the runs passed it, and the nodes restarted. All reported the hash gone, while three logs had it.

**Cause.** The entry's index was only in RAM, and a replay of the log starts where the runs end.

**Fix.** It is part of the shard's saved state, which reaches the disk with the commit index, and so before any run that passes the entry. The state is saved for it only once between two sweeps.

Deleting the record of the last sweep instead would race with the runs, and make the next sweep search for every tombstone again.

**Cost.** One more member in the state. Release 0.4 ignores it, and then has its old bug.

**Test.** `sim.ARestartForgetsNoEntryThatBroughtAnIdentifierBackAfterItsSweep` fails if the member isn't saved.
