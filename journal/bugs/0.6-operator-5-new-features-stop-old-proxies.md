# One `features apply` stopped every proxy of the release before

**Found by** the test of the operator's tools. After a feature with `last` was applied, proxies of 0.5 refused every event, and their logs said nothing.

**Cause.** Nodes of 0.6 took the links of 0.5, and sent them maps that they couldn't decode.

**Fix.** This release no longer takes links of 0.5, and its refusal names the cause. It adds no rule to the feature file, so a proxy of 0.6 decodes every map. With 0.6 as the earlier release, the script that showed the bug passes.
The rule that made old clients relay is deleted. A release that adds a kind of feature must have `features apply` refuse it while the last release's clients are connected, or send them definitions that they can read. See [earlier programs](../earlier-programs.md).

**Tests.** `compat.TheLastReleaseRollsForwardAndBackBesideItsProxyAndCommands` and `link.TheEndsAgreeOnTheHighestVersionThatBothSpeak`.
