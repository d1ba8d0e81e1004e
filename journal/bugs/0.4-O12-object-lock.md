# A bucket with Object Lock refused every write

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon.

**Cause.** Writes had no checksum.

**Fix.** They have `Content-MD5`.

**Cost.** One more hash of each file, which wasn't measured.

**Tests.** `objects.S3WritesToABucketWithObjectLock` failed before, on a mock.
