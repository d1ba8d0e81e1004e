# K6: after an accepted risk, two sides served under different features

**Found** by reasoning, and then by an earlier tester on real processes: `ok` 0 for 8 of 14 devices.

**Cause.** A shard served under the resumed control shard's definitions as soon as it had logged them itself. A shard that was cut off went on under the lost ones. Our journal had said that
"no number can prevent that". That is true, and beside the point: the side that knows of the resume can wait.

**Fix.** A replica whose definitions were reissued serves only once the map has put them in use, which it does when every shard's majority has logged them. It refuses reads too, since a feature that only this side has would miss the other's events.

**Cost.** After the control shard's risk is accepted, no shard answers until all are back or have been resumed. `status` says so.

**What is left.** If the lost maps had moved a whole shard to other nodes, and the operator also resumes that shard on its former ones, the shard runs twice. That operator has declared running nodes gone, and nothing that is present knows better.

**Test.** `sim.RuleAResumedSideStoresNothingWhileAShardServesUnderLostDefinitions`.

**Replaced test code.** The fork scenarios waited for the survivor to serve while another shard was down, which is this bug. They now take its waiting for that shard as the end of the resume, but only while one is down.
The scripts of K6 and K7 waited for the same; with that changed, neither shows its bug.
