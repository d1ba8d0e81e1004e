# The restore of an upgraded cluster counted replays twice (s1-counting-1)

**Found** by the tester of the fix for K19. **Fixed** by a refusal.

**How it showed.** The feature file said `id_memory: 24h`, as the former manual's example did. After the upgrade, a replay of a two-day-old event left the 30d count at 1.
A restore with the same file read `ok` 2, and `id_memory` can't be changed afterwards.

**Cause.** One line had two meanings. An upgraded cluster can't tell a stored 24h from the former default, so it ignores the line. A new cluster heeds it. The backup didn't say which rule its source had.

**Fix.** The export's note has `default_id_memory`. A cluster that sets 24h refuses such an export at its note, which is on the first row, and says to take the line out and restore into a new cluster.

| option | why not |
| --- | --- |
| Let 24h mean the default everywhere | A file that sets `id_memory` is promised its documented meaning |
| Have the restored cluster adopt the source's rule | It would silently overrule the file, and may have counted events already |
| Refuse every difference | Restoring into a new cluster is the only way to change `id_memory`. Any other difference takes an edit of the file |

**Cost.** One more key in the note. Nobody can move from the default to exactly 24h on purpose; 25h works. In an export that was sorted, rows before the note are stored before the refusal.

**Test.** `importer.ARestoreIsRefusedIfItsFileSays24hWhereTheSourceIgnoredThat` failed before. The tester's script now stops at the refusal.
