# Deleting the dead letters made a group forget that its topic was remade

**Found by** the test of files and settings as people type them.

**How it showed.** The consumer rightly exited 1, and then ran once that topic was deleted. 25 of 45 events counted.

**Cause.** The only note of the topics' ids was an offset in the deleted topic.

**Fix and cost** are those of [an expired group](0.4-data-9-recreated-topic-stalls.md#once-the-group-has-expired): the cluster has a copy.

**Test.** `consume.ARemadeTopicIsNoticedAfterTheDeadLettersWereDeleted`.
