# After a drill, a backup lacked its lifetimes' events

**Found by** the test of the operator's tools, on real processes whose clocks leapt.

**How it showed.** London was the standby for three days. A day later, a restore of its backup read `ok` 5 for 900.

**Cause.** A standby carried its rows as non-homes, which no backup reads. Its backup took them for carried all the same, and dropped the originals. It counted on the source's copies, which may come a longest window later.

**Fix.** From cluster version 4 on, a standby carries homes. Until then, a backup takes no proof from what its cluster carried as a standby. [The design](../proving-since.md) says what this asks of the judge.

**Cost.** The active region also loads what its standby carries. Whichever carries a row first spares the other that work, since a row with a later equal copy isn't carried.

**Test.** `backup.ABackupKeepsWhatItsClusterCarriedAsAStandby` fails on 0.6. Its shards are played by the test, so only the find's script ran the real carrier.
