# A stop that outlasts its drain flags relayed calls

**Found** by the test of this round's fixes to relays; 0.4 has it too. **Open.** While a stopping node served a slow export, 106 of 7,900 reads from quiet Go clients were `overloaded`, with two healthy nodes linked. Events can be refused likewise.

**Cause**, by reading. After 5 s the node closes its coordinators, but keeps relays' links for another second, and flags each call at once.

**To try.** Have the desk refuse with `NotServing` once the node drains, or close those links first.
