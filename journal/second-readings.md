# Second readings

A fault test may be replaced only by one as strict. So someone who wrote none of the changes read every test, checker and planted flaw that was altered or deleted since `0016944f`, and then the riskiest changes themselves.

## Tests that were weaker

| what was lost | now |
| --- | --- |
| The simulator excused every `correcting` on a `last`, a `same` or a `last_seen`, and checked nothing else of that value | Only where three copies on the key may have been displaced |
| The relay's test of slow syncs began to count after 700 ms in place of 500, and for half as long | Failures and hedges are counted as before, and meet the old limits. Only the new limit on refusals begins at 700 ms. With syncs of 1.2 ms, 0.25% are refused if one counts from 500 |
| The throttle's tests went with its design. Nothing then showed that a ration spares other event types, or that it lapses | `admission.ARationHoldsBackOnlyItsKindOnItsShardAndOnlyForAWhile` |
| `AnEditInPlace…` went with that edit. The test of the usual edit had no late event, and didn't check that its quick path was ever taken. With either half of the check for late events removed, the whole package passed | `record.TheUsualEditGivesWhatAnyOtherWould` has late events, wants half of the edits to be quick, and checks that the old record is untouched. It fails without either half |

## Tests that are as strict

| change | why |
| --- | --- |
| `watchNumbers` ignores what a lifetime covers | Only in the first version of the definitions, and only with such a feature |
| `featureValues` | It leaves out only chosen windows, which have their own check |
| The fault test takes `missing_field` for no trouble | It requires that reason exactly where a `same` lacks its field |
| The fault test excuses `correcting`, and leaves some buckets to the audit | Only for kinds that it couldn't judge before. One repeated id on the key is excuse enough, which is looser than the rule. The counters' oracle has the exact one |
| `ARetiringShardCopies…` and `RowsDoNotDouble…` | Their successors want the same numbers or smaller ones, and also read the value |
| `AReplicaThatIsNeededWhileItSkims…` and `AfterASkim…` | Both described a design that has gone. Their successors have the same promises: no wait for a job, and no load for a regular key |
| `beginSlowCopy`, `copyBesideUnlistable`, `reshardAtRandom` | Only the staging changed |
| Three deleted flaws of vouchers | Their code has gone. Flaws for a turn that trusts its rows, its verdicts or itself have taken their place, and are caught |
| The digest's list | `feature.Novelty` or the routing keeps each new member out until version 3 |
| The meter's, the pool's and the window's tests | They state new behaviour as exactly as they did the old. A window now closes one round later, on purpose |
| `KnownBugASmallNode…` | Such a node is now refused. The smallest that starts must plan for nine tenths of its bound, where the whole used to do. Two other tests grew with that size |
| `FaultsMoveTheMetrics` | It wants the same load after a restart, and reads 24 cards since the replica may leave any one |
| The fault test excuses `erasing` on a `same` | Only for a write that names the erased value in the compared field and may be old, as the manual says |
| `PeersDigestOnly…` after the definitions were split | Its list of members is unchanged, order included |
| The cores on which garbage is marked, and the flaw `turn-trusts-rows-in-ram` | The test states the new rule as exactly. The flaw removes the same comparison, and is caught |
| The archives' audits want compared buckets only of whole features | That exempts one feature, in two new tests that want it `unavailable` |
| `WhereFramesAreThin…`, and the libraries' `close idle` | The assertions are the same |

## Still unproven

- **A resent stamp.** `AStampIsNotSentAgain…` now needs the client's readings of the nodes' clocks to contradict the stamp, where one refusal used to do.
  A machine that is frozen with its monotonic clock has wrong readings until it has dialled two nodes again. It might resend an unacknowledged event with too early a time. No test stages that.
- **`helper.mayBeOutdated`** has a test and a planted flaw, which show that files listed before an election aren't used. No test stages the harm itself: the splice compares terms too, so that takes an accepted risk which reuses a term.

Reading found no fault in turns and vouchers, in a replica that only stores, in a copy from two peers or in doors. It found no change of a file or a protocol that reaches release 0.5 before version 3.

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
