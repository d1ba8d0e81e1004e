# Where the documents disagreed

A reading of release 0.4's promises found eighteen places where two pages disagreed, or one promised less than was required. Some promises had also gained conditions, or had been cut to shorten a page.
The rule for settling them: a promise stands whole, and a case that breaks it is a [known issue](../docs/known-issues.md), and not a condition in the promise.

| | the disagreement | how it is settled |
| --- | --- | --- |
| D1 to D3 | 2 ms, a triple burst and hundreds of nodes are the targets, and the measurements fall short | The README says that they are missed or unproven. The known issues name each benchmark case |
| D4 | "Never silently low", but values are `ok` while a consumer lags | Those events aren't acknowledged yet, so no promise covers them. The README's limits say so |
| D5 | "Once for each feature", but a copy with another card counts there too, and a replay after the id memory counts again | The promise is for each counter. No value holds an id twice, unless the operator sets a short `id_memory` |
| D6 | The minority "stores nothing", but its writes are `unknown` at first | Until it notices the cut, a write may have reached the others, so `refused` would be untrue. The fault test's page now says what it checks |
| D7 | A streaming path keeps long windows, or the request path does | Both: the request path counts in every window, and the stream makes that durable. That gives more than was asked |
| D8 | A reply always includes its event, but not the replay of an erased identifier | Counting it would undo the erasure. The counting rules list it |
| D9 | A 503 has features, but not at a node's limits | Such a request is never read, so its features aren't known. The API's page now says so |
| D10 | An undeclared name gets a 4xx, but `refused` without a majority | A 4xx tells the caller to drop the event, and that node's features may be old. It stays |
| D11 | A resharding keeps every answer `ok`, but not on starved cores | [Partly fixed](bugs/0.4-B17-a-starved-move-copies-again.md) |
| D12 | `--memory` bounds the process, but small nodes pass it | [A bug, since fixed](bugs/0.4-B31-memory-past-the-bound.md) |
| D13 | An erased identifier never comes back from a backup, but does from an older one | A backup can't know of a later erasure. That is a known issue |
| D14 | A node can die without a pause, but calls may wait for an election while a seat moves | A seat that is changing hands serves nothing for a moment, so a death then is a second fault. The README's sentence holds for one |
| D15 | Under overload the rest is answered in time, but the served rate has fallen | What still falls is a known issue |
| D16 | A backtest gives the served reply, but may pick another of tied members | Ties go by hashes, and a backtest of plain files lacks the cluster's secret. Its page says so |
| D17 | Old folders open with the same counts, but some drop | Those counts held a replay twice. The formats' page now says so |
| D18 | Resend with the same id, or with the same id and time | The id is enough to count once. The time keeps a refused event from counting late, as the page on faults now says |

## Promises that are whole again

- A rolling restart flags no answer. Its condition on CPU came from [one run that doesn't repeat](bugs/0.4-B24-rolling-restart-on-one-core.md).
- A token's calls are refused only for that token's backlog.
- The `ok` features of a 503 have stored the event on their keys.
- A resume takes a few seconds.

One condition stays. With one node faulty, no answer fails "as long as the other two can carry the load". Without it, the promise would say that two nodes serve any load.
