# With two of five nodes silent, a proxy failed most of a burst

**Found by** the test of the record against every promise. Release 0.4 has it too.

**How it showed.** Two nodes of five were paused. Through the proxies that preferred those two, 26 to 100 events of a batch of 100 were `unknown` after a second.

**Cause.** The burst spent the whole allowance on hedges to the second silent node. And a call that did reach the third got only one of its two hedges back.

**Fix.** The last hedge of the allowance is kept for a call that has tried two nodes. When it wins, the earlier hedge is refunded too if its node has said nothing since. Both nodes are then avoided, and the other calls follow.

**Weighed, and not built.** Free second hedges would double the hedges in an overload. So could refunding those that a slow but running node has taken.

**Cost.** One first hedge fewer at a time, of four or more.

**Test.** `relay.ABurstGetsPastTwoSilentNodes` stored none of 10, 100 or 1,000 events in 300 ms before. The find's script stored all 1,000 in both runs.
