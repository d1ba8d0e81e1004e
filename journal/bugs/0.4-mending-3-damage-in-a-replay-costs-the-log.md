# Damage that a replay meets costs the whole log

**Found** by the test of this round's fixes to mending; 0.4 has it too. **Open.** With one peer down, a node that counted its log again met a flipped bit, and gave the log up. The shard had no majority until that peer returned. Nothing was lost.

**Cause.** The replay's error goes to `lifecycle.fail`, and never to the mender, which works only in a running replica.

**To try.** Open without views, as a replica with a damaged run serves, mend, and then count.

**Also seen.** `NoteDoubt` and `MarkDoubt` race for `doubted.spare`, which delayed a mend by up to 2 s in 10 of 32 rounds. And a node that went back to 0.4 deleted a kept log at its start, once, by that release's rule for erasures.

**Test.** `sim.KnownBugDamageThatAReplayMeetsCostsTheLog`.
