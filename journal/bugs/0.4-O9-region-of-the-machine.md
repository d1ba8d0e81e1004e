# `AWS_REGION` hid the other region's bucket

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon. MinIO answered "the region is wrong".

**Cause.** Given a region, the library never corrects it.

**Fix.** A call that fails moves to the region that the answer names. Ignoring the variable was rejected, since some servers can't be asked for a bucket's region.

**Cost.** None.

**Tests.** `objects.S3ReachesAServerInAnotherRegion`, on MinIO, and `objects.S3FollowsARedirectToTheBucketsRegion` failed before.
