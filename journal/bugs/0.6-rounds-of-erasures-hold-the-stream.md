# Rounds of erasures held the stream for good

A lead from [final-4](0.6-final-4-steady-erasures-starve-the-sweep.md), traced by reading and shown in the simulator. With every `Pressing` job delayed by 3 s and a round of erasures each second, the stream took no step in two minutes, and no amendment ended.

**Cause.** Each entry of tombstones holds the stream while the rows that it lacks are corrected, and any that come meanwhile extend the hold by another round. Once a round takes longer than the entries are apart, the hold never ends. The rows then pile up, so each round is longer than the last, until writes are refused.

This may also be the stream that the test of disks saw stall for 100 s, and the node that was unready for up to two minutes after erasures. Neither run was traced.

**Fix.** A leader logs no tombstones while its own stream is held for the last, and a follower doesn't report its search until then. The stream and the amendment are scheduled the moment a hold ends. So that a replica with a hung disk holds up no erasure, this lasts for at most 30 s.

**Not built.** The stream could take a step between two rounds, under the earlier round's rules and up to the later one's entry. That would also help a follower so slow that its leader stops waiting, which can still fall behind for as long as erasures keep coming. But it changes what the runs are counted with, and this fix changes only when entries are logged.

**Cost.** An erasure comes into effect later by the rest of the last round.

**Test.** `sim.RoundsOfErasuresLeaveTheStreamAndTheAmendmentTheirTurns`.
