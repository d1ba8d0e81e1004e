# A proxy whose machine stood still gave up its whole backlog

**Found by** a test of the changes to stamps, on real processes. Release 0.6 resent these events, and the wrong ones too. This is fixed only in part.

**How it showed.** The nodes were down, and a proxy kept 200 undated payments. Its machine stood still for 3 s, and its wall clock was then set right. It gave up all 200.

**Cause.** A resend's stamp is carried on by the monotonic clock, which stays 3 s short for good.

**Fix.** When a node takes a resend's stamp, it would have taken every earlier stamp of the same setting of the clock. The resender notes that moment. If such a stamp is refused later, it is sent again without being judged.
At first only a stored resend counted. With one shard down no resend is stored, though live events are, so a standstill still lost that shard's whole backlog. Now a stored live event counts too, one in each round.
So a standstill loses at most the stamps made since nodes last stored one.

**What is left, and why.** The test's own case remains. Take two histories, both with the nodes down throughout:

1. The proxy stamps an event, its machine stands still for 3 s, and its wall clock is set forward.
2. Its machine stands still for 3 s, it stamps an event, and its wall clock is set forward.

The process reads the same values from both clocks in both, and no node can have told it anything. The stamp is right in the first, and 3 s early in the second. Any rule that resends one resends the other, which is [the earlier bug](0.6-leads-8-frozen-proxy-resends-with-an-early-time.md).
Guessing by how long before the correction the stamp was made fails too, since time synchronisation may take a quarter of an hour to notice. We keep to storing no wrong time.

Three more ways were weighed, and none was built:

| option | why not |
| --- | --- |
| Resend with the later of the two times, or with none | It stores a wrong time in the first history |
| Resend if both times fall in the same buckets | It is exact only for today's counts. Exports, `last_seen`, resets and later features all use the time itself |
| Let a node vouch that answers `no_majority` | A node that is alone can't check its own clock, and may have stood still on the same machine |

No value can be flagged either. The cluster has never heard of these events, and their callers were told `unknown`.

**Cost.** Each event that is saved is sent once more. A stored live event reads one more flag.

**Tests.** `client.AStandstillLosesNoStampThatANodeHasVouchedFor`, `client.AStandstillLosesNoStampThatPrecedesAStoredLiveEvent`, and `client.KnownBugAStandstillDuringAnOutageDropsTheKeptStamps` for what is left. That was first listed as a limit. It is an open bug, since release 0.6 kept these events, and the counts are `ok` without them.
