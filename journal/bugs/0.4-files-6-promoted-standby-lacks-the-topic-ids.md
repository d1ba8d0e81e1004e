# A promoted standby lacks the topics' ids (open)

**Found by** the test of files and Kafka.

**How it showed.** After Kafka was rebuilt and the regions were switched, the consumer ran on, and 25 of 45 events counted.

**Cause.** No backup has the map's copy of the ids.

**Left to try.** Put them in the backup. That changes its format, and needs a rule for which region's id is newer, since each restores the other's. We haven't built it.

**Test.** `consume.KnownBugAPromotedStandbyMissesARemadeTopic`.
