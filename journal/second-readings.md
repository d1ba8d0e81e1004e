# Second readings

## Two wrong lifetimes

Lifetime windows and [returning keys](returning-keys.md) were built side by side, and no test had both. Reading one against the other gave two suspicions.
The simulator confirmed each: a card's `max` was an `ok` 900 where 50 was right.

| what happened | now |
| --- | --- |
| A key moved away, and its largest payment was then corrected. The taker let both copies expire. The giver never heard of the correction and went on carrying the old copy, which counted once the key returned. It was in every backup too | The taker carries such a loser and its winner for good |
| A key moved away, and a replay with a larger amount was hidden on the taker. On the return the replay was sent, and the first copy was left out, since the origin had it. But the origin had already passed it over for carrying. It expired, and the log then disagreed with the counts | A cluster with a lifetime feature keeps no origins, so a returning key's rows are all sent |

**Passed over.** The giver could stop carrying keys that it has given away. But its records of them never expire, so it would need a way to drop those first.

**Wrong guess.** The first fix kept every such loser once any key had moved. In the counters' property test, which corrects every other event, one key then kept 40 rows where 18 are allowed.
A giver can only have copies from before the move, so only those are kept now. That costs up to two rows for each of their corrections.
