# An import failed if a shard retired as it started

**Found by** reading the code that reports outranked rows.

**How it showed.** An import exited 1 with "the shard has been retired since this command began", before it had loaded anything. The survey of a large file leaves minutes for that.

**Cause.** Before the first row, it asks each shard of its first map for its breaks, and for the end of its log. It took a retired shard's answer for a refusal.

**Fix.** It asks for the breaks again under a new map. It needs no end of a retired log, since the later questions go to that shard's heirs.

**Cost.** None.

**Test.** `importer.AnImportGoesOnIfAShardRetiresAsItStarts`.
