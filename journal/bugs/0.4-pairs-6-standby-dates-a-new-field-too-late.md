# pairs-6: a standby dated a new field by its own clock

**Found by** the test of pairs of regions, on real processes.

**How it showed.** The restore was down while a field was added. After a switch its feature waited as if the field had been declared when the restore came back.

**Cause.** Only a first restore closed the gaps that declaring a name opens.

**Fix.** Every pass lowers a standby's gaps to its source's.

**Cost.** [The design](../whole-backups.md) has the options and costs.

**Test.** `backup.AStandbyDatesANewFieldAsItsSourceDid` failed before the fix.
