# s2-restore-6: a note that arrived late flagged every feature without an end

**Found by** a tester of the fixes to restores.

**How it showed.** The `--addr` node was paused as a restore began. The import went on through the others and exited 0, and `accept-loss` made the features `ok`. When the node woke, every feature became `unavailable` and stayed so. One stalled connection did the same.

**Cause.** Notes were safe to repeat, but not in another order. The woken node read the abandoned note that a restore had begun, and proposed it before it noticed that the connection was closed.
Likewise, a late gap reopened one that had been closed, and a late end of a whole backup ended the gap of another restore that was running.

**Fix.** The definitions count the times that a restore has ended or gaps were closed, and a note changes the map only if it has that count. A sender that is still there reads the count and sends again. Each restore's end raises it, so none of its earlier requests can follow.

| option | why not |
| --- | --- |
| A time after which a note is refused | An import can end within any such time, as when a connection is reset on its side alone |
| The version of the map that the sender saw | Every unrelated change would refuse notes |
| A list of the imports that have ended | It grows, and the same import may rightly begin again |

**Cost.** Once a cluster has ended a restore or closed a gap, a note that changes something takes three requests in place of one. The commands of earlier releases don't send the count, so such a cluster refuses their notes.

**Test.** `importer.ALateNoteDoesNotUndoWhatCameAfterIt` failed before.
