# After a history was imported again, a backtest forgot a lifetime's old events

**Found by** the test of the ways in and out, on real processes. It was our own regression: release 0.6 passes.

**How it showed.** A card paid 900, and then 5 each day. Once the first payment had expired, the operator ran `import --complete` on the history, as the changelog advises. A backtest of `export events --arrived` gave every earlier live row a `max` of 5, where its reply had 900.

**Cause.** A carried copy's id spells a hash under the cluster's secret, so a backtest recognizes its event by key, time and amount. It dropped the carried copy for any such row, even one that arrived weeks later. Until that arrival, the event counted nowhere.

**Fix.** The carried copy is dropped only for a row that arrived with it. For a later one it takes that row's id, and the two are compared like any copies of one event. That also mends [the captures](0.6-round-5-backtest-counts-a-capture-beside-its-carried-payment.md).

**Cost.** Lifetime keys of rows that are as old as a carried copy go through one more sort. We didn't time that.

**Test.** `backtest.ACarriedCopyAndALaterOneAreOneEvent`.
