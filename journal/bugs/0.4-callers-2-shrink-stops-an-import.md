# Retiring a shard stopped a running import

**Found by** the test of callers.

**How it showed.** It exited 1, and the rows that its pipe had read were gone.

**Cause.** The question about outranked rows went to the shards of the first map, and its refusal ended the load.

**Fix.** A retired shard isn't asked further.

**Cost.** Outranked rows of its keys go unreported. Its heirs log the moved copies after the import's start, so the question, which goes by places in the log, would miss them there too. Asking by arrival might mend that.

**Test.** `TestAnOpenPipeOutlastsAShard`.
