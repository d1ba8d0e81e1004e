# Where the documents of 0.6 disagreed

A reader who had written none of them listed 31 places where the brief, the contract and the manual of 0.6 disagreed, and 26 promises that had got weaker since 0.4. This says what became of each disagreement. The changelog of 0.6 now names the weaker promises that it had left out.

## The product did less, and was fixed

| the disagreement | now |
| --- | --- |
| The libraries' unavailable values had no age | They have it |
| A corrected lifetime maximum could lack its runner-up, with no flag | It is flagged |
| A standby that went back before `upgrade finish` was `ok` and low | It loads its backup again |
| The libraries returned up to 7 ms past a deadline of 4 | [They return within about half a millisecond](bugs/0.6-K50-libraries-pass-their-deadline.md) |
| The OpenAPI file lacked an explanation's `withdrawn`, `total_withdrawn` and `revision`, and two kinds of warning | It has them. `explain.OpenAPIDescribesEveryMemberOfAnExplanation` keeps the first three so |

## The product does less, and the known issues say so

The peak at 2 ms on a busy host, triple the peak over HTTP, hundreds of nodes, and events that are refused during a resharding on busy nodes.

## One page said too much, and was corrected

| the page said | it now says |
| --- | --- |
| A node can die without a pause | No call waits for an election. The slow seconds stand under Speed |
| A burst or a pause is never refused | A burst that fits in half of the timeout isn't |
| A reply includes its event, with two exceptions or none | One page lists the exceptions, and the others point there |
| An erasure outlasts a forced promotion | That of a standby which the cluster knew |
| An erased identifier leaves the disks | Its prefixes remain, and a short key is its own prefix |
| A node always comes back by itself | Unless it is of another history |
| No call fails in a rolling restart | With our configurations, which send a POST again |
| No test runs systemd | A check by hand does |
| No known issue gives a wrong `ok` value | The README names those that do |
| The changelog's list of what waits for `upgrade finish` | It has the five that it lacked |

## The manual is right, and the brief or the contract is shorter than the truth

We changed nothing here. Each is on its page of the manual.

| the short form | why the product differs |
| --- | --- |
| Never a silently low count | A cluster can't flag [what it can't know](assumptions.md), such as records that still wait in Kafka |
| The minority refuses writes | It acknowledges none. Until it has noticed the cut, it can't know that nothing was stored, so it says `unknown` |
| An id counts at most once for each feature | Once on each counter, within the id memory. A counter sees only its own key's events |
| A final backup ends a forced promotion's flags | After a reboot, [the old region can't prove](breaks.md) that it has its last events |
| `duplicate` says that some key had the id | After two sends, a library can't tell a true retry from its own first send |
| A bad value never keeps an event from being stored | A revision without its number would be counted as the payment itself. The caller's system makes that number, and no fraudster does |
| A 503 carries the features | A request that is turned away unread has none that could be named |
| A lifetime doesn't lengthen the log, and works with `explain` | Each key keeps about a row, and `explain --at` can't list events that have expired |
| A backtest gives what the reply would have been | Two kinds of tie depend on hashes or an order that its input may lack |
| gRPC carries the same meanings as HTTP | It has no `stamp`, which only the HTTP libraries need. Adding one would be a new feature |
