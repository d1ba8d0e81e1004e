# The consumer dropped records whose time was in seconds

**Found by** the test of Kafka, imports and exports.

**How it showed.** Fifty such records were committed and counted nowhere, with no dead letter.

**Cause.** The number read as January 1970. Old records took the import's path without its check of units, and were called expired.

**Fix.** The unit is checked as a record is decoded, before a path is chosen, with the import's bound. That covers Kafka's own timestamp too.

**Cost.** An event from before September 2001 is a dead letter, and no longer `expired`.

**Test.** `TestTimesInSecondsAreSetAside`.
