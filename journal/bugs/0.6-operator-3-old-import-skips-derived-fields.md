# An earlier release's import left derived fields out

**Found by** the test of the operator's tools. Release 0.5's `import` loaded ten rows into a cluster of 0.6 and exited 0. The counts on a prefix and a domain were `ok` 0.

**Cause.** The command derives fields itself, and passed over the definitions that it didn't know. Only two routes asked for a command's release.

**Fix.** [One check for all inner routes](../earlier-programs.md) refuses a command that doesn't speak the cluster's active version.

**Tests.** `growth.AFinishedUpgradeRefusesEveryEarlierCommandThatLoadsOrReadsEvents` runs the real programs of 0.5 and 0.6, and `admin.ACallerMustSpeakTheActiveVersionUnlessItsRouteIsPublic` has the rule.
