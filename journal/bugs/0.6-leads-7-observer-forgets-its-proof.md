# An observer that restarted forgot its proof of a rollback

**Found by** the test of leads from reading. [An earlier fix](observers-a-newer-disk-was-not-heard.md) had left it.

**How it showed.** Four nodes went back to snapshots. The one without a seat returned on its newer disk, could be told but not heard for eight seconds, and was killed. A card with five events stayed `ok` 1.

**Cause.** The observer moved the word that proved the loss to a list in memory, and then saved its notes without it.

**Fix.** The second list is gone. The proof stays among the notes, after the log's latest word, so the save that replaces the word has it too. It also outlasts its shard, and is passed on to the shard's seats if its node leaves.

**Cost.** One history for each node and rollback, for good. The file keeps its form: release 0.6 takes the first word of each shard for the latest, and sends the others along as it did its own list.

**Test.** `sim.AnObserversProofOutlastsItsRestart`, which also checks that a later reboot doesn't record the loss again.
