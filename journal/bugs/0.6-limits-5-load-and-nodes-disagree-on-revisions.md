# The load generator and the nodes disagreed on revisions

**Found by** the test of the limits.

**How it showed.** `velocity load --outcomes revised` reported wrong answers on a healthy cluster, in two ways.

**The first.** A feature counted declines for a minute. An event of ten minutes before was revised to `approved`, and the reply to that had 0. The checker wanted 1.
The nodes are right: the event is outside the window, and a reply brings its event in from there only if the feature counts that very copy. The checker now allows 0 in just that case, and the manual says so.
We passed over changing the nodes. A copy that a feature ignores would then have had to read its event's counted copy, also on the short way of agreeing copies.

**The second.** Under overload a first copy was refused, and a retry with a later time was stored. The revision had the first time, so it took the event's place even in a feature that keeps the first amount.
There the nodes were wrong, by [the rule that times win first](0.6-field-10-history-in-whole-seconds-undoes-revisions.md). The new ranking should end it. We couldn't repeat this case in one overloaded run of either release, so that rests on reading.

**Cost.** None.

**Test.** `check.ARevisionThatAFeatureIgnoresNeedNotBringItsEventIntoTheWindow`.
