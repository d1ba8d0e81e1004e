# Some servers let a conditional write pass on a deleted file

**Found by** a reading of reports about MinIO. It showed on a mock.

**Cause.** The condition was left to the server alone.

**Fix.** The tag is checked first, as in a folder. That can't help two writers that race on such a server.

**Cost.** One more read of the manifest in each round.

**Tests.** `objects.S3SwapsNoDeletedFileWhereTheServerWould` failed before.
