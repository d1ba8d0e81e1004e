# Retiring a release

## The problem

Release 0.6 needs a cluster version of its own, and a build speaks only two. So it stops talking to 0.4.
One check served both links and folders: a map whose cluster version was below the oldest spoken one was refused. Every folder of 0.1 to 0.4 counts as version 1, and so does one of 0.5 before `upgrade finish`.
In a trial that only dropped the first row of the table, the archived folders went from 10 of 10 opening to 0 of 10.

No archive was at version 2 either. All maps in 0.5's archive said `"active":1`, so nothing pinned what that release writes after the upgrade.

## Two floors

A node talks to version 2 and later, and opens version 1 and later. The question was how a stored version 1 becomes 2.

| option | for | against |
| --- | --- | --- |
| Go on speaking version 1 | Any cluster of 0.5 could roll, finished or not | It keeps every branch for 0.4, and six known wrong answers that need a running node or client of 0.4 |
| Raise the number while decoding a map | One line | Two different maps get one version. A node that is started too early rewrites its folder, so it can't go back, and may disagree with its peers of 0.5 |
| **The control leader logs an ordinary map with version 2** | The folder is unchanged until a control majority runs 0.6. Stamps and digests stay right | For a moment the nodes write version 2's formats under a map that says 1 |

We chose the last. We didn't build the other two. The moment under the old map is harmless if no earlier release is there, so while the map says 1 a node refuses the links of peers that run 0.5.
Such a cluster may still have nodes of 0.4, or an operator who counts on going back to it. The refusal names both ways on: all nodes at once, or `upgrade finish` under 0.5.

Besides raising the number, 0.5's `upgrade finish` only checked that every node was up and on the new release. Nothing was converted: each of its tests of the version chose between two ways to act.
The first check has an equivalent here, since a shard that was wholly stopped resumes only with all its seats. A node of an earlier release that starts later is refused, and stops.

## A wrong guess

We took the test of the version before stamping a live event for one more branch that only served 0.4, and deleted it (`a2a5c781`). The peers' links were refused, so we thought that the early node could write nothing.
But its coordinator dials as a caller, as a proxy or a Go client does. In the test with real builds, nodes of 0.5 logged its stamped events, and a node that then went back to 0.4 found all three of its shards "damaged".
So that one test stays (`421e6770`). A caller can reach a cluster at a retired version, and mustn't write newer formats into it.

## What stays on the wire

A beat's fields are positional, so those that only 0.4 read are still sent as zeros. The digest that peers compare still leaves out the members that 0.5 added, since 0.5 computes it so.

## What went

A second copy of each request for a change, observers' words at the end of each answer, the watch for a loss that a leader of 0.4 had granted, the numbers of moved folders, reminders in every beat, the lower limit on seats during an upgrade, tickets without an id, and definitions as a feature file.

An accepted risk that 0.4 granted left no gap. Release 0.5 added one if it saw that happen during a rolling upgrade. An upgrade by a full stop never did, in 0.5 either, so the manual says to check such a history.

## Tests

`compat.ArchivedFolders` opens each archive, waits for version 2, finishes the upgrade and restarts. Two new archives were written by an unchanged build of 0.5, with four nodes, after `upgrade finish`.
Their shortfall entry was proposed by the test, and not found by an observer.

With real builds, `compat.EachReleaseThatIsKilledUnderLoadUpgradesAndItsBackupsRestore` takes 0.1 to 0.5 through a full stop. `compat.TheLastReleaseRollsForwardAndBackBesideItsProxyAndCommands` rolls 0.5 forward, back and forward, with power cuts at each stage.
`compat.AClusterWhoseLastUpgradeIsUnfinishedTakesThisReleaseOnlyOnAllNodes` is the one that found the stamps.
