# A snapshot from after the last round closes a real gap (open)

**Found by** the test of the fixes for snapshots, on real processes. Release 0.4 has it too.

**How it shows.** After a backup came a snapshot and five events. The region was lost, and returned on the snapshot. The promoted one said `ok` 21 for 26.

**Why it stays.** Every disk and backup is as if the region had failed at the moment of the snapshot, when closing the gap is right. Only an operator can know more, and the manual has them import those events.
Left to try: never close such a gap without an operator's word, which changes the drill.

**Test.** `backup.KnownBugASnapshotFromAfterTheLastRoundClosesAGap`.
