# An earlier release's consumer left derived fields out of late events

**Found by** the test of the leads. A consumer of 0.5 committed records of two days before, and the counts on a prefix and a domain stayed `ok` and low.

**Cause.** Old records take the import's way, on which the command derives the fields itself.

**Fix.** [One check for all inner routes](../earlier-programs.md) refuses a command that doesn't speak the cluster's active version. A consumer of 0.5 can't open a link to this release at all.

**Tests.** `growth.AFinishedUpgradeRefusesEveryEarlierCommandThatLoadsOrReadsEvents` runs the real programs of 0.5 and 0.6, and `admin.ACallerMustSpeakTheActiveVersionUnlessItsRouteIsPublic` has the rule.
