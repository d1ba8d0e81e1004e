# The job and the number

## The problem

A fraud rule asks "how many attempts has this card made in the last minute?" while the authorization waits. The reference customer,
Tallowmere Payments, is made up: 165,000 events/s at peak, triple that under attack, 5% retries, 300 million cards and 60 million devices.

A counter that is late or low fails exactly when it matters. A card-testing bot makes its attempts within a second, so a count that trails
by a stream's lag lets the burst through, and a failover of 1.5 s (the best that Valkey's cluster mode managed in the comparison we started from) is 250,000 unscored payments.

## Options for the main job

| job | for | against |
| --- | --- | --- |
| Read counts; write separately | the simplest to make fast | two round trips, and the event being scored isn't counted. Simultaneous attempts all read 0 |
| Write and return an approximate count | bounded memory | a decline has to be explained event by event, and a sketch can't drop a retry |
| **Store one event and return its 12 exact counts** | is what the caller does | touches five keys on three replicas, with a sync, inside the budget |

## Options for the number

- Saturation throughput flatters a system with deep queues. Redis synced on a majority saturates at about 120,000 events/s, with a median of 80 ms.
- Latency at one rate hides the cliff.
- **Events/s at a client p99 of 2 ms, every answer checked**, open loop and timed from the intended send time, can't be had by queueing or by answering wrongly.
  A flagged answer counts as a missed deadline, or refusing would be a way to win.

The goal was 1,000,000 events/s on three nodes of six cores, because a program that does only an event's network and disk work (the floor) manages it.

## What we got wrong

The floor touches no memory, and that is where the time goes. The budget of 1.2 µs for a key on a replica assumed cache misses of about 100 ns.
On the virtual machines that we measure on, one costs 344 ns, or 198 ns with huge pages. We found that out only after the system was built.
[speed.md](speed.md) has what followed, and docs/performance.md how far short we are.
