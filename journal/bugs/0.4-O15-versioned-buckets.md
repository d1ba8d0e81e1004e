# A restore from a bucket's replica stopped, and versioning kept what had expired

**Found by** a reading of the code against the documents of S3 and the source of its library. Nothing was run against Amazon.

**Cause.** Replication keeps no order, so a manifest can arrive before its files, and a restore took every missing file for damage. Versioning keeps what is deleted.

**Fix.** A following restore waits for a missing file until that is an hour old, warns, and reads the manifest again meanwhile. Its values age as in any outage.
Old versions are left to a lifecycle rule, as the manual says. Deleting them was rejected, since that undoes a protection which the bucket's owner chose, and Object Lock forbids it anyway.

**Cost.** A new file that is really gone ends `restore --follow` up to an hour later. A single restore still exits 1 at once.

**Tests.** `backup.AFollowingRestoreWaitsForAFileThatItsManifestHasOvertaken` failed before. `backup.AStandbyStaysAsOldAsItWasUntilADamagedPartIsBack` now lets that hour pass first.
`objects.ABucketThatKeepsVersionsIsAStoreLikeAnyOther` stages versioning on MinIO, and showed nothing wrong with conditional writes, deletions or lists.
