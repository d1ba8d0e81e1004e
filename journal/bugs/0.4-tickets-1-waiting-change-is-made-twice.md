# A command that still waited made its change twice

**Found** while fixing [abandoned seats](0.4-rest-1-abandoned-seat-undoes-a-later-change.md). Release 0.4 has it too.

**How it showed.** On five real nodes, a proxy dropped the first seat's answer to `features apply`, `shards` or `node drain`. A second command replaced the change, and exited 0. Then the cluster went back to the first.

**Cause.** The next seat couldn't tell a change that was never made from one that was made and replaced.

**Fix.** The map that has such a change also has its ticket. A seat that finds the ticket there, and the change gone, refuses, so the first command exits 1 and says why.
The map keeps 32. If they are all later than the command's start, the seat can't tell, and refuses too.

| other changes | why they need no ticket there |
| --- | --- |
| Erasures and `upgrade finish` | Nothing undoes them |
| A join | The node asks anew until it is a member, and hundreds at once would push out the other tickets |
| `demote` and `promote` | They name a term, which each promotion raises. `backup.ALateChangeOfRoleUndoesNoOther` passed before too |

**A sibling**, found by reading. A restore's request that arrived late took a standby back to its source's earlier features. It now names the version that it replaces.

**Cost.** Up to 2 KiB in the map, which 0.4 passes on unread. A node of 0.4 neither sends nor notes a ticket: `admin.KnownBugAChangeThatASeatOfTheLastReleaseMadeIsMadeAgain`.

**Tests.** `admin.AChangeThatStillWaitsIsNotMadeAgainAfterAnother` and `backup.ALateRequestDoesNotTakeAStandbyBackToEarlierFeatures` fail without the fixes. In the real scene all three commands undid the second before, and none after.
