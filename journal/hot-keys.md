# A hot key

**Superseded** by [cover](cover.md), under which a hot key needs no lists or tapes.

## The problem

One key must take 50,000 events/s at a p99 of 2 ms. It had 80 ms. A reply listed the key's pending and recent copies once a frame, so the cost was
frames times list length, and a list's length is the key's rate times the log's lag. A profile at 30,000/s showed four things, which fed each other:

- The caller spent 24% of its CPU merging lists, under the coordinator's lock, and the generator ran 22 ms late at p99.
- A node spent 19% making them, under the shard's lock. Each applied entry made it look up every pending copy again.
- To keep lists short, a key with 24 pending copies had its shard order at once, so it synced its log without pause.
- Any stall lengthened the lists, which lengthened the stall, until requests fell back to settling, which is dearer still.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Keep the list, and only append to it between applied entries | A hot shard applies over a thousand entries a second, so nearly every frame would meet a new list |
| Mirror the pending set in the coordinator, with additions and removals | A pending entry's masks change as others are applied, and a maximum can't be taken back |
| Leave out what all three replicas are known to hold | Knowing that takes about as long as applying it |
| Digests of the older copies, and lists of the newer | Backdated events spoil the digest, and the newer ones are still two round trips' worth |
| **Freeze the base, and append everything after it to a tape** | Nothing is ever removed, and the merge is the old one: a tape is a replica that has stopped applying |

The coordinator decides which keys get tapes, on the replicas' advice. If each replica decided, a borderline key would get a tape from one and lists from the
other, and those don't fit. A period of 250 ms divides the second at which windows move. A longer one would restart less often, but the merge's tables grow with it; no other was tried.

## What went wrong

Counted in the caller with one device at 50,000 events/s, two lanes, and nodes of two cores on a busy machine.

| first version | seen | fix |
| --- | --- | --- |
| The request says how much of each tape the coordinator has | That is a round trip old, so entries came about four times: 50 MB/s, and 277 MB/s in a stall | Replies that queue behind the sync are in order, so the replica also remembers what it sent: 14 MB/s |
| The tape that began last leads | While a backlog was applied after an election, its recent list didn't reach the other's start: 12,480 requests settled in a second | The earlier tape leads once it has caught up |
| Tapes with different corrections never fit | After an election had reordered some restamped retries, two replicas' recomputes differed, and 94% of requests settled for the rest of the run | Whichever tape has all of the other's events answers |

The last was only mitigated. With 30% of events backdated, 20% retried and a recompute forced, up to a sixth of the requests in half a second still settled, because each replica
had an event that the other lacked. A list of the members that a correction concerns would end that, but needs a new record format.
A correction also made a replica resolve all the key's live copies again, and reads waited for that. [Both were dealt with later](corrections.md).

## Checks

The views' property test asks half of its questions through tapes, against a recount. The simulator makes a key hot at two pending copies in half of its replicas, and catches
a planted tape that lacks what only the log brought.

## Results

Three nodes of six cores, the generator on twelve, an almost empty cluster, and 50,000 events/s on the hot key beside 50,000 others. Each figure is one run of 4 or 6 s, in which
no answer was wrong. Latencies are p50 / p99 in ms; the hot key's and the other keys' differed by under 4%. The host was short of CPU during the runs with tapes, most of all for the
account, the ip and the 100,000/s at `f889eb4`, it seems.

| | before | tapes, at `f889eb4` | at `1a5d9f7`, by `bench hot-key`, with attacks |
| --- | --- | --- | --- |
| no hot key | 1.22 / 3.5 | 1.07 / 2.5 | 1.25 / 3.8 |
| card | 37% refused | 1.51 / 4.3 | 2.10 / 12.2 |
| device | 19% refused | 1.58 / 4.1 | 1.84 / 9.2 |
| account | | 1.81 / 9.0 | 2.14 / 9.5 |
| ip | | 3.65 / 18.1 | 1.67 / 8.0 |
| 100,000/s without a hot key | | 3.28 / 13.3 | 1.33 / 3.1 |

**The goals of 2 ms, and of under a fifth more for other keys, were not met in these runs.** Up to half of the p99 was the generator running late. One cause turned up afterwards: a hot key's merge was
handed the small tables of other keys and grew them again, under the coordinator's lock. Reusing the key's own cut the caller's allocation from 27 to 2 MB/s. That wasn't timed on a quiet machine.

When the node that led the hot device's shard was killed, every answer stayed `ok`. The worst second's p99 went from 7.9 to 12.5 ms, and the slowest answer took 27 ms.

One run of 75 s on a hot device, with nodes of two cores on a machine that other work overloaded, had no wrong answer but fell behind for good at 36 s, when the replicas' corrections first differed
after a recompute. It refused 22% of all requests, and 2% settled. A second run on that machine was refusing requests before any forced recompute, so I couldn't tell the two causes apart.
**A hot key hasn't been timed across a recompute on a quiet machine.** The first run does show that corrections come without any fault, probably from backdated events whose restamped retries overtake them.

## A low count from the order of two tapes

Seed 7000117 of `aging3`, at `f93ab6a`, read one event too few on a followed key. Tens of thousands of earlier seeds with this code had passed.
It needed three tapes in two series. A tape that began later than its series' lead was added up before the lead, so it seemed to stand for none of the lead's entries,
although its base had them. A series with another correction then passed for having all that this tape had. The lead is now added up first.
