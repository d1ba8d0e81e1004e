# Copies that were imported before the upgrade hide nothing in shorter windows (s1-counting-2)

**Found** by the tester of the fix for K19. **Open.**

**How it shows.** With features of 30d and 7d, the earlier release imports one id at 9 days ago and at 3 days ago. After the upgrade the 7d feature reads `ok` 1, and its restore reads `ok` 0, as the rule says. The audit passes.
No value holds an id twice. It ends once the later copy, and those that it hides in turn, have left the window.

**Cause.** An import or a backfill gives a row only the families that it can affect, and the earlier release judged that by an id memory of 24 hours. The recount at the upgrade reads those rows as they are.

**Why it is open.** These options were weighed by reading, and none was built.

| option | why not |
| --- | --- |
| Work out the families anew in the recount | Unless the key's shard is the event's home, or another family needed the row there, its log has no such row |
| Renew every family at the upgrade | Every feature of every upgraded cluster would be `backfilling` meanwhile, and the rows would be logged once more |
| Backfill the missing rows into the families in use | It looks right, since a repeated row counts once. But it is a new kind of rollout, which there was no time to test |

**Test.** `counters.KnownBugACopyThatWasImportedBeforeTheUpgradeHidesNothingInAShorterWindow` gives a store the rows that either rule logs. A fix by backfill needs a test with a whole cluster in its place.
