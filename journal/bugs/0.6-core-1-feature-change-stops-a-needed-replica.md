# After a change of features, a replica that was needed while it caught up stored nothing

**Found by** the test of the core under faults.

**How it showed.** A node was down while a feature was given an `owner`. It came back behind a slow link, and a second node was killed while it caught up. Every event was `unknown` (`catching_up`) for 29 s, in three runs of three. Without the change, events were stored after 0.2 s.

**Cause.** A replica declined any frame whose definitions were newer than those in its applied log, even if it would only store the frame. Anything that raises the definitions' version did the same, such as `accept-loss` or a resharding.

**Fix.** A replica that is behind stores and lists such frames, if its node's map has their definitions, and those descend from its log's. This is why that is safe:

| worry | answer |
| --- | --- |
| The write is counted under the wrong definitions | It isn't counted until the log has reached its own. The replica gives no values while it holds any such write, also after a restart |
| It is logged before its definitions | A follower pushes no write before it has applied them. A leader has them, since coordinators use only definitions that every shard has committed |
| It slips past a backfill's fence | It needs a second replica's sync, and the fence waits for a majority |
| An accepted risk undoes the definitions, and nothing names the write's fields | This is the state of [a log that has lost its end](0.6-leads-20-last-writes-lose-a-field-with-the-logs-end.md), and the node's map names them in the same way. If a power cut also takes that map in the moment before it is saved, the rows count as damage, and the node warns |
| The node goes back to release 0.6, which would serve without counting it | The fix waits for `upgrade finish` |

**Cost.** None on the usual path.

**Tests.** `sim.ANeededReplicaStoresUnderDefinitionsThatItHasYetToApply`, and `sim.WritesThatWereStoredAheadOfTheLogKeepAnUndoneField` for the accepted risk.
