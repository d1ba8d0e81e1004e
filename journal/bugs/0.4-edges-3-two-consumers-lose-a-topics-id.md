# Two consumers dropped each other's topics from the group's note

**Found by** the test of files and settings as people type them.

**How it showed.** In five trials of eight, a topic that was made again went unnoticed, and 8 of 28 events counted.

**Cause.** Members that join together each read [the note](../kafka-offsets.md), add the topics that they were assigned, and write it back. The last write wins.

**Fix.** A member fills in every topic that the note lacks. It takes the cluster's copy first, so it can't hide a loss from that topic's owner. An owner also writes its id again if another member has put back the former one, as can happen during `--skip-deleted`.

**Cost.** One more request to Kafka every two seconds.

**Test.** `consume.AMemberAlsoNotesTheTopicsOfOthers`.
