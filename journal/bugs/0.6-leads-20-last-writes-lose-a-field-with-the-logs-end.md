# Last writes came back without their field if their log had lost its end

**Found by** the test of leads from reading, on a disk that dropped synced writes. [An earlier fix](0.4-ledger-3-last-events-lose-an-undone-type-or-field.md) had suspected it.

**How it showed.** An accepted risk undid the field `device`. The absent node returned with 20 events in its write-ahead log, and with a shard log that ended before the declaration. The events came back, and the device's count was `ok` 0, with no warning.

**Cause.** There were two, and the finder's guess was only the second.

1. A log that has merely lost its end doesn't differ from its shard's, so it wasn't kept. Its replica caught up, and sent the writes to the leader as they were. Readers drop the fields of abandoned definitions.
2. Nothing on the disk named the field any more, since the node had saved the new map over the old one.

**Fix.**

- A follower sends no write to its leader before its log has reached that write's definitions.
- If the log passes over those definitions, the replica keeps the writes with the log, as after damage. Only a replica that neither serves nor leads does that, so the shard never loses a log that it needs.
- Before a node saves a map that has abandoned its definitions, it saves those in the file `undone`. A hand-back reads by them the rows that the log can't name. A salvage uses the map's definitions in the same way.
- Unlogged rows that nothing names count as damage, so the node warns.

The control shard's kept log also has the name, but only nodes with a control seat have one.

**Cost.** One small file, from cluster version 4. It also narrows the limit of a field whose name is lost: the map must be lost too.

**A second way.** If the risk was accepted on the very disk that lost its end, its replica led, and logged the writes as they were. Staging that taught two things:

- The control shard must resume on another disk, which lacks the declaration. With three nodes the field stayed declared, and the events kept it, even when the control shard's log had lost its end too.
- The lost end isn't needed. With a whole log the events lost the field as well, as all stored events did when a risk undid it. Only a kept log was read by its own definitions, and the log that a shard resumes from isn't kept.

So the fix is for all stored events. The rows still have the field, and only its name is gone. Before a leader logs definitions that abandon its log's, it now logs the abandoned names, and any later ones from its node's `undone`.
Readers renumber such rows by name, so the events have the field once it is declared again, under any number. A renumbered row takes the last shared version, or a second shard would renumber it again.

| passed over | why |
| --- | --- |
| Hand the rows back, as from a kept log | The log is in service, so they would first be copied out, and there may be hours of them. Each would then be logged twice |
| Have the map declare the lost names at once | It spends field numbers that nobody may want, and adds a backfill to every such recovery |
| Keep the names in the map | It changes the request and the definitions. And rows of an abandoned version lie only where they were logged |
| Log the node's undone definitions themselves | They would vouch for backfills that the log has lost |

That costs one list of names in the shard's state for each such risk, from cluster version 4.

**Left.** By reading, a backup or a standby that read those events before the field was declared again keeps them without it. Their values are flagged until the loss is accepted. Nothing is regained before `upgrade finish`.

**Tests.** `sim.StoredEventsHaveAnUndoneFieldOnceItIsDeclaredAgain`, `sim.LastWritesKeepAnUndoneFieldIfTheirLogHasLostItsEnd` and `sim.ALogWithoutASoundEntryKeepsAnUndoneFieldThatItsMapNames`.
