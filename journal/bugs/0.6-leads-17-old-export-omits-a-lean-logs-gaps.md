# An earlier release's export left out a lean log's gaps

**Found by** the test of the leads. Release 0.5 exported a lean cluster of 0.6, and the restored counts were `ok` and low.

**Cause.** The command works the gaps out itself, from definitions whose `retention` it didn't know. The check of its release covered only exports with `--arrived`.

**Fix.** [One check for all inner routes](../earlier-programs.md) refuses a command that doesn't speak the cluster's active version. An export of 0.5 is refused before `upgrade finish` too.

**Tests.** `growth.AFinishedUpgradeRefusesEveryEarlierCommandThatLoadsOrReadsEvents` runs the real programs of 0.5 and 0.6, and `admin.ACallerMustSpeakTheActiveVersionUnlessItsRouteIsPublic` has the rule.
