# A backtest counted a capture beside the carried payment that hides it

**Found by** the test of the ways in and out, on real processes. Release 0.6 has it too.

**How it showed.** A card paid 100, which was captured as 120 two days later. An export was made when the payment had expired and the capture hadn't. Its backtest gave every later payment a lifetime `max` of 120, where the replies had 100. Any export of an aged cluster has such events.

**Cause.** The backtest joined a carried copy only to a row with the same amounts, so it took the payment and the capture for two events.

**Fix.** A carried copy also takes the id of each revision with its key and time whose first copy the input lacks. A lifetime counts an event's lowest revision, so the join only hides the revision. It isn't made if the carried copy's own original is there, [as it was at first](0.6-again-2-backtest-joins-two-payments-of-one-instant.md).

| passed over | why |
| --- | --- |
| Take all rows of one key and time for one event | A history in whole seconds has many events that share both |
| Export each id's hash | It is exact, but changes the format, and mends no export that exists |

We feared that a payment which isn't its card's largest would not be carried, and leave its capture unmatched. A run with an earlier payment of 110 showed that the shard carries both.

**Left.** A revision that was sent without its payment's time is another event to the backtest once the payment has expired. So is a retry with another time and a larger amount.

**Test.** `backtest.ACarriedCopyAndALaterOneAreOneEvent`.
