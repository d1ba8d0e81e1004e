# The last checks of 0.7

These ran on the release's last code, unless a row names an earlier commit. Nothing but tests and documents changed after `fc1db42e`.

| check | result |
| --- | --- |
| A record of requests under faults, against the promises. Its checker was written by someone who wrote none of the product | Nine scenes passed, with 188,000 requests, 3.9 million values and 284 faults. The checker caught a falsified record, and a real return of all disks to snapshots. Four calls came back `unknown` 3 s into a node's isolation, where it expected `refused`. It judges no timing, and leaves out expiry, forks, leases and the libraries |
| Clusters of 0.1 to 0.6, killed under load and upgraded; 0.6 one node at a time and back; their backups; 0.6's examples, clients and libraries | All 12 scenes passed, and a planted error was caught. They don't cover S3, Helm or a real Kafka broker |
| [Eighteen and 102 machines](past-capacity-on-many-machines.md), on `c0a09d4e` | The promises held. The larger cluster serves less than 0.6 |
| [Every find's script](every-script-again.md), on several late commits | No fixed bug was shown to have come back |
| [The peak, in turn with 0.6](cost-of-the-fixes-to-0.6.md#the-final-build) | A median p99 of 1.86 ms, against 11.5 |
| Fresh seeds of the simulator, 120 of each of 69 kinds, on `c0a09d4e` to `a9a950c7` | No run lost an event or gave a wrong value. Three [repeated too many rows](bugs/0.6-seeds-4-two-runs-repeat-too-many-rows.md) |
| Fresh seeds of the counters, up to 500 of each property test, before the flag on `last_seen` | Two failed, with [an audit's difference](bugs/0.6-seeds-5-ties-expire-before-their-bound-is-judged.md) and [a needless flag](bugs/0.6-seeds-6-a-flag-amid-many-copies.md). Neither had a wrong reply |

**We aimed at 20,000 fresh seeds of each, and ran far fewer.** That many take about 23 core-hours for the simulator, and 20 for the counters' ten tests.

## The bugs haven't run out

The first three testers of the last code made ten finds. The testers of our fixes for those and other bugs then made ten more, of which nine were our own regressions. The last tester, in a quarter of an hour, found none.
Eleven of the twenty concern one thing: a lifetime `max` or `min`, and a revision whose first copy is gone. [That rule](orphans.md) now has a guard in the backfill, the restore and the backtest, and each guard's first form was wrong.
A design in which an event's copies expire together would need none of them.
