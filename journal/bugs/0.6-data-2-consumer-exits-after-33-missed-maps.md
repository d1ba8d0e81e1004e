# A consumer that had missed 33 maps exited

**Found by** the test of imports, exports and Kafka, on real processes.

**How it showed.** A consumer was paused through a rolling restart and 36 erasures. It exited 1, and advised setting offsets by hand, which would have discarded the group's trail.

**Cause.** A map keeps 32 stamps, so an older map looks abandoned. A Go client then starts afresh, but the consumer ended. That dated from before a group could go back by itself.

**Fix.** The consumer starts afresh too. That is right in both cases, since breaks take the group back if events were lost. More stamps would only have moved the limit.

**Cost.** It leaves its group and joins again.

**Tests.** `kafka.AConsumerGoesOnIfTheClusterGoesBackPastItsMap` replaces the test that expected the exit, and also wants the lost event back.
