# Hedging

**Problem.** A [relayed](quiet-callers.md) call depends on one node. If that is paused, nothing tells the caller for seconds. The aim was that all answers stay `ok`, and that no call takes over 10 ms.

**Decision.** The same call goes to another node when it is late, flagged, or its link breaks. [The architecture](../docs/architecture.md#callers) lists the rules.
The simulator runs them as `relayed3` and `relayed5`, and three planted flaws remove the shared marks, the check of the clock, and the rule for `refused`.

| question | choice | why not the others |
| --- | --- | --- |
| When is a call late? | After twice the mean plus four deviations, and 2 ms at least; [longer](#with-a-node-away-one-hedge-each-was-too-many) while all nodes seem slow. A late answer counts as only just late | A tracked p99.5 needs thousands of calls to settle. One estimate for each node has no fresh samples for the spare ones. Unclamped, one pause would hide the next |
| How is a stamped time checked? | Every send carries the caller's clock, and the node picks `as_of` | A mark on stamped events alone would let a wrong clock pass the client's own range check. The caller's `as_of` would split frames that others share |
| How many hedges? | Four, plus a tenth of the recent calls. One that wins is given back | A fixed burst large enough for a proxy would let 1,000 clients double the load for over a second. Without the refund, a batch sent to a paused node would trickle out |
| When is a node tried again? | By real calls, once it owes nothing and some time has passed | A ping can't show that the node is cut off from its peers |
| How many links? | Three | With two, every client would shake hands with the survivors just after a kill |

## Figures

Three nodes of six cores on a quiet machine, 1,000 clients, single runs of 7 s. Every answer was `ok`, and none was wrong. The longest call, in ms:

| events/s | no fault | a node is killed | a node is paused for 3 s | build |
| --- | --- | --- | --- | --- |
| 165,000 | 20 | 29 | 53 | fronts that sleep; a resumed node avoided for 10 ms |
| 165,000 | 12 to 33 | 31 | 34 | fronts that poll, with [the lease](front-threads.md#what-lost) that was then removed |
| 80,000 | 11 | 16 | 23 | the same |

So the aim is missed, also without a fault. Each run had a collection of 10 to 27 ms on a node. And two nodes' fronts at 87,000 calls a second each have no time to spare.

One busy client at 165,000/s went 77 to 110 ms without an answer when a node was paused, while it copied a growing queue. With the queue in chunks, the longest gap was 13 ms for a pause and 11 for a kill, with the lease.

## A crowd's hedges made stalls longer

With a generator that kept up, 1,000 Go clients had episodes of 30 to 100 ms about once in five seconds, with the collector off too. HTTP callers, who don't hedge, had 9 ms at most.
The cap of a tenth is counted over a second or two, so a quiet client could hedge 20 to 37 calls in a row. After a stall that every node felt, the crowd doubled its load for over 100 ms, and the fronts can't carry that.

`crowd_test.go` shows it in simulated time, with 1,000 real relays and three queues that are 57% busy. Calls over 2 ms, and the longest in ms:

| what stalls | before | **patience doubles** | and a node is avoided only if the hedge was prompt |
| --- | --- | --- | --- |
| every disk, 3 ms | 487; 4.9 | 345; 4.8 | 345; 4.8 |
| every disk, 5 ms | 30,280; 43 | 2,069; 7.9 | 2,173; 7.9 |
| every disk, 10 ms | 17,490; 15 | 6,134; 16 | 5,998; 16 |
| one node, 200 ms | 819; 19 | 429; 3.5 | 429; 3.5 |
| every disk 3 ms, and one node 10 | 46,580; 68 | 4,156; 8.0 | 3,768; 7.7 |

The first column's rows ran in turn on one crowd, so some began with allowances partly spent. The others each had a new one.
As with TCP's retransmissions, each late send doubles the patience of those after it, and one prompt answer resets it. A paused node is still left after 2 ms, since the first hedge is prompt.
On real nodes the episodes didn't come back in the one calm run since, whose longest call was 9 ms. A kill or a pause hasn't been timed on a calm host: with 0.3 cores of steal, the longest call was 7 to 10 ms while a node was paused, and 48 after it resumed.
The last column gained too little for its rule. A smaller allowance wasn't tried: it would be empty when a real pause came.

## With a node away, one hedge each was too many

With two nodes left, 1,000 Go clients had seconds whose p99 was 4 to 16 ms, and calls of 20 to 50. The same simulated crowd showed why, once it lost a node and the queues were 85% busy.
One hedge from every caller adds 5 ms to the queues. That is more than the doubled patience, so all hedge again at 4 ms, at 8 and at 16.

The longest call in ms after every disk has stalled for 3 ms; and for 8. "Busy" has three nodes at 75%, as with TLS.

| | three nodes | busy | one killed | one paused |
| --- | --- | --- | --- | --- |
| no hedge before 64 ms | 4.7; 11.5 | 5.1; 12.5 | 5.4; 12.9 | 90; 95 |
| patience doubles, as before | 4.7; 12.2 | 6.2; 21 | 25; 26 | 14; 48 |
| it grows eightfold | 4.7; 12.5 | 5.9; 13.7 | 8.1; 14.6 | 26; 30 |
| fourfold, and new calls leave a node only once a hedge has won | 4.7; 12.3 | 5.8; 13.9 | 8.2; 17 | 15; 22 |
| and fourfold from the start while a third of the nodes are away | 4.7; 12.3 | 5.8; 13.9 | 5.4; 12.9 | 12; 20 |
| **and less for a node that hasn't answered lately** | 4.7; 12.5 | 6.6; 14.7 | 5.4; 12.9 | 5.5; 13.7 |

Eightfold alone sent new calls, with all that patience, to a paused node that their caller had never tried. A margin of 2 ms before a hedge counts as the winner gained nothing, and made a pause cost 10 ms in place of 3.8.

**Cost.** With one node of three away, a call is hedged only after 8 ms. A second fault would stop its shard anyway.

## Short stalls

The longest call hid another cost. In the busy crowd, a stall of 3 ms puts 375 calls over 2 ms without hedges, 4,900 with them, and 400 if the first patience is 4 ms. Real disks stall like that about every second.

1,000 Go clients at the peak, in single runs of 6 s on one host, in ms:

| the first patience | p99 of writes; of reads among them | the leader is killed: the worst second's p99 | the longest call |
| --- | --- | --- | --- |
| as usual, about 2 ms | 4.38; 1.78 | 17.3, 17.5 | 66, 34 |
| twice that | 1.81; 1.02 | 3.5 | 10.1 |

The first figures had a tenth of a core of steal, and the second a hundredth. The kills show that the section above didn't end the storm at the moment of a leader's death, when no caller knows of it yet.

Twice the patience for all would leave a scorer with a budget of 4 ms no hedge, and cost every pause 2 ms more. So it is only for a call whose timeout is four times the usual patience,
and only for a minute after a late answer has come within that time. The runs above had the first condition alone.

Through one proxy, 14,000 events/s beside the rest of the peak had a p99 of 1.55, against 1.36 without it. With the leader killed, the longest call was 5.0.

## Wrong guesses

- **A node that flags an answer is at fault.** With one shard of ten down, every such answer moved the caller on, so three nodes sent frames where one had. A node is now avoided only once another has done better. The gain in CPU wasn't measured here.
- **A resumed node is well.** It was avoided for 10 ms after its late answers, and every client came back while it caught up. That second's p99 was 34 ms. It is now avoided for as long as it was away, up to 2 s.
- **A node's refusal is free to resend.** For a node that lacks memory, that made 2,760 sends of 1,000 calls. Such a resend now counts as a hedge.
- **A link that is gone should be asked for again.** With fewer than three nodes left, the relay would have dialled a removed one without a pause.
