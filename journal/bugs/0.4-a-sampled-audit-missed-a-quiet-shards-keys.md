# A sampled audit missed a quiet shard's keys

**Found by** a run of CI, in which `audit --sample 3` compared two keys of 40.

**Cause.** It draws a bounded number of log entries, and on a quiet shard most have no rows.

**Fix.** A draw goes on to the next entry with rows, for up to 32.

**Test.** `velocity.AnAuditOfASampleFindsTheOneKeyOfAQuietShard` failed before.
