# After a power cut, one missing control node stopped every shard

**Found by** the test of [the first fix for a returning region](../returning-region.md), on real processes. No release had it.

**How it showed.** With five nodes of six back, 0 of 20 keys answered, and `promote --yes` failed.

**Cause.** The look for a promotion and the operator's word were changes of the map.

**Fix.** Both go to any node, which passes them on. Each command does that before it asks for a current map. It costs a following backup two more requests a second.

**Test.** `history.NeitherALookNorAnOperatorsWordNeedsTheControlShard`.
