# A fast clock at a resume outranked a later accepted risk

**Found by** the test of [a fix to resumes](0.4-observe-5-newer-disk-wedges-the-control-shard.md). No release had it.

**How it showed.** Clocks were an hour ahead at one resume. A risk was accepted within that hour, and when the absent node returned, both shards stopped and asked for another.

**Cause and fix.** Those of [older copies that outranked intact replicas](0.4-short-1-old-copies-outrank-the-intact-replicas.md), whose test also fails if a plain resume takes its term from the clock.
