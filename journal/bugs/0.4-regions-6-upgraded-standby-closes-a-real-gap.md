# An upgraded standby closed a real gap

**Found by** the test of regions. It came with [the rework of backups](../whole-backups.md), and is in no release.

**How it showed.** A window was lengthened, or an event type put back, while the standby's nodes or its `restore` ran 0.4. The standby rightly flagged the feature. Once upgraded and promoted, it answered `ok` 1 for 7.

**Cause.** A standby lowers its gaps to its source's, since a change of features rewinds its positions and it loads what it had left out. A node of 0.4 rewinds nothing, and a restore of 0.4 puts back the position that it remembers.

**Fix.** Positions are `trusted` from a cluster's founding. A node of 0.4 drops that member when it writes the map, and a new node clears it when a restore sends positions without it, as 0.4's does.
No gap is lowered without it. A restore that has one to lower first rewinds everything and sets the member in one change, and then loads the backup again. A pass that began before that change clears the member again.
A trusted cluster doesn't inherit an untrusted source's positions. The fix doesn't wait for `upgrade finish`.

| option | outcome |
| --- | --- |
| Record the retention in each position | Misses the event types that 0.4 passed over |
| Rewind at `upgrade finish` | A switch comes before that, and a command of 0.4 may run after it |
| Rewind as soon as the positions aren't trusted | Would load everything again whenever a node of 0.4 wrote the map |
| Rewind only when a gap is to be lowered | Chosen |

**Cost.** One whole load on a cluster that has run 0.4, the first time that it has a gap to close as a standby. Its values age meanwhile. That wasn't measured.
While its nodes are mixed the load may be repeated, and while all run 0.4 a new restore keeps the gaps.

**Test.** `backup.AStandbyLoadsAWindowThatTheLastReleaseLengthenedBeforeItClosesItsGap`. On real processes, all five forms of the find end with `ok` 7.
