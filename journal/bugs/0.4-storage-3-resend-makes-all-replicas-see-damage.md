# One resent id made all replicas call their logs damaged

**Found by** the test of aged storage, on real processes.

**How it showed.** On a very quiet shard, all three nodes logged "3.segment: bad entries at offset 2" after a resend.

**Cause.** The cache named an index by its file's number and revision, and its offset. A sealed file and the segment in its place can share all three, so one was read by the other's index.

**Fix.** The cache goes by [the file's one identity](0.4-storage-1-sound-log-called-damaged.md). It costs nothing.

**Test.** `shardlog.ASegmentIsNotReadByTheIndexOfTheSealedFileBeforeIt`.
