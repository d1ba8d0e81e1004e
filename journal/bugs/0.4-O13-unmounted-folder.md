# A folder that wasn't mounted became a new backup

**Found by** a reading of the code. With the folder renamed, `backup` began again and reported success, where no mark could be.

**Cause.** An empty place was always taken for a new one.

**Fix.** The map has the cluster's last eight places, once the upgrade is finished. An empty one needs `--new`. Refusing a missing parent folder was rejected, since a mount point exists when nothing is mounted. NFS's caches and local locks weren't staged, and the manual names the mount options.

**Cost.** A script that deletes a backup and reuses its place needs `--new`.

**Tests.** `history.ABackupDoesNotBeginAgainInAPlaceThatIsNotMounted`.
