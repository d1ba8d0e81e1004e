# A slow clock kept a group from going back

**Found by** the test of imports and consumers, on 0.6.

**How it showed.** A consumer whose clock was 30 s slow stored 20 old events, which a return to snapshots took. It went back to an offset past them, and the card read `ok` 60 of 80.

**Cause.** The trail was dated by the consumer's clock, and compared with a break's start by the cluster's. Nothing checks a consumer's clock while its events are too old to be live.

**Fix.** Each commit asks the cluster for its time, after the records were acknowledged. A clock that ran on from one earlier answer would have been wrong again after a machine's sleep. It does so only while no node answers within a second.

**Cost.** A busy consumer asks for the cluster's view once more each second. While the cluster is down, a commit waits a second. Steps that 0.6 dated stay as they are.

**Test.** `kafka.NoRecordIsSteppedOverWithoutAWord`.
