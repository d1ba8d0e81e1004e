# An upgraded group stops at a partition that was always quiet

**Found** by the test of this round's fixes to the consumer. Release 0.4 commits no offset for a partition that has had no record since the group began. If its earlier records are deleted, 0.5 exits 1.

**Left as it is.** Such a partition can't be told from one that [lost unread records](../kafka-offsets.md), so the operator says which, with one run of `--skip-deleted`. The changelog has the step.
