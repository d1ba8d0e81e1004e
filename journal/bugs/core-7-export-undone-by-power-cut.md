# core-7: a power cut just after `export -o` left the previous backup

**Found by** a tester, on an ext4 that was shut down without its journal.

**Cause.** The file was synced and renamed, and its folder wasn't synced. It is the twin of [K61](K61-new-folder-not-synced.md).

**Fix.** The export syncs the folder before it exits.

**Test.** `velocity.AnExportsNameIsSyncedIntoItsFolder`.
