# Every hour, a backup stood still while it deleted files

**Found by** the test of the operator's tools, with a store that took 30 ms for each request.

**How it showed.** With 1,000 expired parts, no round came for over 30 s. A real hour has 3,600.

**Cause.** A round deleted each expired file in turn before the next could begin. It also read, one by one, every list that had any old event, which with carried copies is all of them.

**Fix.** A pruning moves whole lists to the manifest's `trash` unread. Each round deletes 128 of those files, 16 at a time, and the next follows at once while any are left. A list says when its first part expires, and is read only if some of it can go.

**Cost.** A writer of 0.6 that takes over meanwhile forgets the trash, and leaves those files. Deleting in the background was passed over: every manifest would list each file that is still to go, which is millions after a long window is dropped.

**Test.** `backup.NoRoundWaitsForAllExpiredFilesToBeDeleted` and `backup.APruningReadsNoListThatLifetimesNeedWhole`.
