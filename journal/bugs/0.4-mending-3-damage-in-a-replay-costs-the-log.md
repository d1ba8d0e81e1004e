# Damage that a replay meets costs the whole log

**Found** by the test of 0.5's fixes to mending; 0.4 has it too. With one peer down, a node that counted its log again met a flipped bit, and gave the log up. The shard had no majority until that peer returned. Nothing was lost.

**Cause.** The replay's error goes to `lifecycle.fail`, and never to the mender, which works only in a running replica.

**Fix.** The mender also works, and gives entries, during a replay. Once the file is mended, the replica opens again. It gives the log up only if it has heard [a majority](0.4-slow-3-an-emptied-peer-makes-a-replay-give-up-its-log.md) for 3 s and got nothing, or if it has no seat or no peers.
If the fetched entries differ from the lost ones, it audits its counts, since it can't yet learn of every tombstone.

Serving without views meanwhile would store events sooner. But the replay also finds the writes that are logged, and the deliveries that are owed, so it would have to guess at those of the damaged entry.

**Cost.** A replica whose peers can't help gives its log up 3 s later.

**Also seen.** `NoteDoubt` and `MarkDoubt` race for `doubted.spare`, which delayed a mend by up to 2 s in 10 of 32 rounds. And a node that went back to 0.4 deleted a kept log at its start, once, by that release's rule for erasures.

**Test.** `sim.DamageThatAReplayMeetsIsMendedFromTheOnlyPeer`, and `sim.AReplayDoesNotWaitForPeersThatCannotMendItsLog` for what must stay.
