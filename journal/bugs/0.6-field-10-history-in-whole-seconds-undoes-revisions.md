# A history in whole seconds undid live revisions

**Found by** the test of the manual's steps for moving from another system.

**How it showed.** Two payments were sent live at 437 ms past a second. One was reversed, and the other captured with a higher amount. The same payments were then imported with times in whole seconds.
The import exited 0, and the spends went back from 0 and 9000 to 10000 and 100.

**Cause.** The design: the earliest time won before any revision's number.

**The same mistake elsewhere.** A feature without `revisions: latest` had it the other way round. A history with each payment's last state, in whole seconds, replaced the first amount with the last.

**Fix.** In every feature the revision's number decides the value, and the earliest copy the time. [The design](../revisions-before-times.md) has the options, and how clusters of 0.6 come to it.

**Cost.** A chain of copies has 16 more bytes. After `upgrade finish`, a cluster with a revision field backfills once every group that reads an amount or a member, or follows revisions.

**Tests.** `roundtrip.AHistoryWithOtherTimesChangesNoValue`, and `control.GroupsRankCopiesAsTheLastReleaseDoesUntilTheyAreReplacedAfterTheUpgrade`.
`counters.EveryReadAgreesWithARecountWhateverThePathsAreDoing` and its siblings give a third of their revisions a time nearby, and keep 0.6's rule in three seeds of 17.
