# A flood of logins makes payments late, and a lasting overload serves less (open)

**Found by** the benchmark, and listed as known issues. Both were measured again, and neither is fixed.

Three nodes had one core each, TLS, and their files in RAM. The timeout was 10 ms, and other work shared the host. No answer was wrong.

## Payments beside a flood

The aim is 99.9% of payments after the flood's first second. One run had 5,000 payments a second on one card, from 300 Go clients, beside 75,000 logins a second from 600 others. The generator skipped 29,000 of those.
In each second of the flood, 78% to 97% of payments were `ok`. Before it, 99.1% to 100% were.

Seven in eight of the cluster's failures were timeouts, and not refusals. So payments pass the gate, and then wait in queues that they share with the logins.
[Taking lasting timeouts for an overload](../trickled-refusals.md#what-was-tried) made no difference. A tighter ration for kinds that have grown wasn't tried.

## Twice capacity for five minutes

The aim is 80% of capacity in the last minute. In one run, 300 Go clients offered 50,000 calls a second. The five minutes had 20,000, 14,600, 18,400, 16,800 and 16,700 `ok` answers a second.

Capacity was under 20,000 just before the run, and over 30,000 just after it on a new cluster. So the last minute had 83% of the first, but at most 56% of the better capacity, and the aim isn't shown to be met. Proxies weren't measured.

## Tests

`admission.KnownBugPaymentsAreLateInTheFirstSecondOfAFloodOfLogins` models one front thread, and loses about a tenth of the payments. Its callers use HTTP, and it has no replicas, so it doesn't show the later seconds.

`counters.KnownBugWithLittleMemoryAnEventsReadsDoubleBetweenLaps` shows why a small node serves less as time goes on. No test shows the loss on large clusters, or merges that fall behind. Those depend on real CPU time, which the simulator doesn't charge for.
The same goes for the one burst of 800,000 events a second that stopped all exact answers, which has never recurred.
