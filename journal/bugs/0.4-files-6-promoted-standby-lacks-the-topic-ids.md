# A promoted standby lacked the topics' ids

**Found by** the test of files and Kafka.

**How it showed.** After Kafka was rebuilt and the regions were switched, the consumer ran on, and 25 of 45 events counted.

**Cause.** No backup had the map's copy of the ids. The map also dropped all but 256, and a dropped id looked like a new topic's.

**Fix.** A whole round has the ids as it began, and the change that ends a restore stores them.
Each region restores the other's backup, so we expected to need a date on each id. The roles are enough: a standby takes its source's, and any other cluster only those that it lacks.

The map now holds 4,096. When it is full, a topic whose id is known nowhere stops the consumer until `--skip-deleted`.

**Cost.** A member of the manifest, which 0.4 ignores. A full map has 160 KB of ids, and then each new group needs the option once.

**Tests.** `consume.APromotedStandbyNoticesARemadeTopic`, `consume.ARemadeTopicIsNoticedAfterOthersHaveCrowdedItsIDOut` and `control.OnlyAStandbyGivesUpItsOwnTopicIDsForThoseOfABackup`.
