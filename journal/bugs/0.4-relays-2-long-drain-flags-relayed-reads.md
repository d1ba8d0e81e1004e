# A stop that outlasted its drain flagged relayed calls

**Found** by the test of 0.5's fixes to relays; 0.4 has it too. While a stopping node served a slow export, 106 of 7,900 reads from quiet Go clients were `overloaded`, with two healthy nodes linked.

**Cause.** After 5 s the node closed its coordinators, but kept relays' links for another second, and shed each call. A relay offers few shed calls to other nodes.

**Fix.** From the end of `--drain-delay` the node turns relayed calls away unbegun, which every release's relay answers by trying another node. Closing the links instead would leave the calls in flight `unknown`.

**Cost.** If all nodes stop at once, relayed calls fail a second or so sooner.

**Tests.** `server.ANodeWhoseDrainRunsOutFlagsNoRelayedCall` failed before. `relay.ABurstThatANodeTurnsAwayIsAnsweredByAnother` holds the caller's side.
In the find's script none of 7,900 reads is flagged now.
