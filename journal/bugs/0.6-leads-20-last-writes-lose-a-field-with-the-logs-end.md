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

**Left.** If the risk is accepted on the very disk that lost its end, its replica leads and logs the writes as they are. `sim.KnownBugLastWritesLoseAnUndoneFieldIfTheirOwnDiskResumesTheShard` shows it. Staging it taught two things:

- The control shard must resume on another disk, which lacks the declaration. With three nodes the field stayed declared, and the events kept it, even when the control shard's log had lost its end too.
- The lost end isn't needed. With a whole log the events lost the field as well, as all stored events do when a risk undoes it. Only a kept log is read by its own definitions, and the log that a shard resumes from isn't kept.

Values are flagged until the loss is accepted. A fix would hand these writes back by the file `undone`. It wasn't tried.

**Tests.** `sim.LastWritesKeepAnUndoneFieldIfTheirLogHasLostItsEnd` and `sim.ALogWithoutASoundEntryKeepsAnUndoneFieldThatItsMapNames`.
