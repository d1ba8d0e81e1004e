# A backup and a standby lacked the fields that their source had got back

**Found by** reading, once stored events could [get their undone fields back](0.6-return-1-fewer-shards-drop-undone-fields.md).

**How it showed.** `accept-risk` undoes a new field, and the backup reads the events without it. The file is applied again, and the loss is accepted. The source then counts those events by that field.
The standby took its source's closed gap, and was `ok` without them. So was a cluster that was restored from the backup.

On real nodes, a card that had spent 7 and logged in once had 0 and 0 in the standby. With the fix it has 7 and 1.

**Cause.** A backup reads each entry once, and takes it that an entry never gains anything.

**Fix.** The end of each answer from a log says how many undone names were declared when it was read. If that has risen, the round reads the logs from their start. The events then have a new round, so every standby loads them.

We passed over reading again after each new field of a cluster that has had a risk. The map doesn't know which names were undone, nor when each replica has the new definitions.

**Cost.** One more reading of the logs for each change that declares such a name.

**Tests.** `sim.ATailSaysWhenItsEventsHaveGotUndoneNamesBack` for the shard, and `backup.AStandbyGetsTheUndoneFieldsThatItsSourceGetsBack` for the commands.
