# Without `s3:ListBucket`, a missing mark was an unexplained error

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon.

**Cause.** S3 then answers 403 for a missing file.

**Fix.** It stays an error, since a mark that can't be read may exist. The message and the manual name the permission.

**Cost.** None.

**Tests.** `objects.S3NamesThePermissionThatAMissingFileNeeds` failed before.
