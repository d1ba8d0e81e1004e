# Hedging

**Problem.** A [relayed](quiet-callers.md) call depends on one node. If that is paused, nothing tells the caller for seconds. The aim was that all answers stay `ok`, and that no call takes over 10 ms.

**Decision.** The same call goes to another node when it is late, flagged, or its link breaks. [The architecture](../docs/architecture.md#callers) lists the rules.
The simulator runs them as `relayed3` and `relayed5`, and three planted flaws remove the shared marks, the check of the clock, and the rule for `refused`.

| question | choice | why not the others |
| --- | --- | --- |
| When is a call late? | After twice the mean plus four deviations, and 2 ms at least. A late answer counts as only just late | A tracked p99.5 needs thousands of calls to settle. One estimate for each node has no fresh samples for the spare ones. Unclamped, one pause would hide the next |
| How is a stamped time checked? | Every send carries the caller's clock, and the node picks `as_of` | A mark on stamped events alone would let a wrong clock pass the client's own range check. The caller's `as_of` would split frames that others share |
| How many hedges? | [One to four, which prompt answers pay off](#a-budget-in-place-of-the-doubling), and any number from a node that has been outrun | A fixed burst large enough for a proxy would let 1,000 clients double the load for over a second. Without the refund, a batch sent to a paused node would trickle out |
| When is a node tried again? | By real calls, once it owes nothing and some time has passed | A ping can't show that the node is cut off from its peers |
| How many links? | Three | With two, every client would shake hands with the survivors just after a kill |

The sections up to [the budget](#a-budget-in-place-of-the-doubling) tell of releases 0.4 and 0.5, whose patience doubled.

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

## A budget in place of the doubling

**Problem.** A node that was stopped for 30 ms in every 100 failed 6.6% to 7.9% of 100 Go clients' calls with a timeout of 10 ms, on nodes of one core. One that stayed stopped failed 0.4% and 1.6%.
Patience doubled up to 32 times, whatever the deadline, so the hedge never left. And the node was forgiven at its first prompt answer, so calls returned before each stall.
A prototype that only capped the patience and forgave later left 0.07%, 0.7% and 5.4%. The cap also removes what stopped the storms, so something else had to.

**Decision.** Time no longer stops a storm: a budget does, and proof lifts it.

| rule | what it replaced |
| --- | --- |
| A silent node is **outrun** once another has answered a later send. All its calls are then hedged at once, free | Cutting the patience of waiting calls, a rule for calls at half their timeout, and a memory of overload |
| New calls pass a node that has been silent for the usual time. That adds no load, and their answers are the proof | They followed the first call until its hedge had won |
| Without proof, a caller may owe one hedge, one more for each doubling of the call's wait up to four, and a tenth of its calls in flight. Ten prompt answers pay for one | Four and a tenth of a second's calls, which were earned by sending, so also in a stall |
| Patience is 1.2 times the usual, or twice for a minute after a late answer, and never over half of the time that is left | Five doublings, two at a time, and less for a node that wasn't heard lately |
| A node that relapses within a second is avoided eight times as long | Twice as long, and only until one prompt answer |

One exception stays: with a third of the nodes away, patience is four times the usual, whatever the deadline. On three nodes every answer then needs both of the others.
Without it, a stall of 3 ms after a kill failed 4,406 calls with a timeout of 4 ms, against 84 with it.

The figures are from `crowd_test.go`'s crowd in simulated time, over 600 ms, or 102,000 calls. It had met twelve short stalls before. Each cell is the old rules, and then the new.
"Slow" has answers of 0.5 to 3.5 ms at 50,000 calls a second, and "busy" has queues that are 75% full. The six callers are as busy as proxies.

| fault | calls over 2 ms, with a timeout of 1 s | failed, with 10 ms | with 4 ms | six callers, with 10 ms |
| --- | --- | --- | --- | --- |
| one node stops for 30 ms in every 100 | 3,818; 1,379 | 0; 0 | 461; 2 | 0; 0 |
| the same, slow | 16,567; 15,860 | 1,106; 11 | 1,806; 1,026 | 134; 0 |
| for 80 ms in every 100 | 1,850; 910 | 0; 0 | 10; 1 | 0; 0 |
| it loses 5% of its packets | 1,056; 780 | 0; 0 | 0; 2 | 0; 0 |
| it is paused | 561; 448 | 0; 0 | 0; 0 | 0; 0 |
| every disk stalls for 3 ms | 429; 365 | 0; 0 | 48; 41 | 0; 0 |
| the same, busy | 932; 798 | 0; 0 | 3,225; 535 | 0; 0 |
| for 8 ms, busy | 14,795; 10,094 | 706; 202 | 9,320; 5,426 | 2,958; 1,232 |
| for 3 ms, with one node dead | 676; 790 | 0; 0 | 75; 104 | 0; 0 |
| for 8 ms, with one node dead | 5,788; 7,058 | 160; 139 | 2,263; 2,514 | 150; 229 |
| for 3 ms, as one node is paused | 1,402; 1,297 | 0; 0 | 556; 456 | 0; 0 |

Storms are no worse, except a little while a node is away. A timeout of 4 ms can't be met through a fault when answers take up to 3.5. There the new rules also hedge up to a tenth of all calls with no fault at all: 17,000 of 135,000, where the old hedged 1,600.

What lost, each tried on a crowd that had met no stall:

| option | result |
| --- | --- |
| New calls stay with a silent node until a hedge wins | For six callers a pause put 442 calls over 2 ms, against 163 |
| Two hedges from the start | Busy, a stall of 3 ms failed 4,007 calls of 4 ms, against 130 |
| One more hedge for each earlier send that the node owes | Busy, a stall of 8 ms failed 5,738 calls of 10 ms, against 226 |
| The next hedge only once the last is fully paid | Slow and stuttering, 50 calls of 30,000 failed, against 9 when one prompt answer is enough |
| Avoiding a node whenever a hedge beats it, even a late hedge | Busy, a stall of 8 ms failed 8,205 of six callers' calls, and 1,443 without, though on a crowd that had met stalls. They probably all left the same node |
| One fixed patience, of four times the mean; of three times | The longest call of a pause was 5.4 ms, over the test's 5; busy, a stall of 3 ms put 3,771 calls over 2 ms, against 1,248 |

The crowd at first showed no failure under the old rules, since its answers took a millisecond, and four times the usual patience was seldom needed. It took slow answers to show the bug.

### On real nodes

Three nodes shared three crowded cores, with folders in RAM, and the generator had one. The timeout was 10 ms, and runs of 5 s alternated. The share of calls that weren't `ok`, in per cent:

| callers | fault | old | new |
| --- | --- | --- | --- |
| 100 Go clients, 3,000/s | none | 0.23, 0, 0.16, 0, 0.33, 0 | 0, 0.95, 0.02, 0.23, 0.07, 0.41 |
| | one node stops for 30 ms in every 100 | 6.1, 9.0, 7.6, 8.7, 7.6, 8.0 | 0.03, 0.01, 2.4, 0.35, 0.18, 0.38 |
| the same, 2,000/s | 5% of the packets to and from one node's port are lost | 1.3, 1.7 | 0.21, 0.51 |
| one proxy, 2,000/s | the stutter | 0.28, 0.22 | 0.10, 0 |
| | the loss | 0.10, 0.05 | 0.14, 0 |

On the benchmark's machine, 1,000 clients with TLS sent the peak for 15 s, once with each build. With a stuttering node and a timeout of 10 ms, 93.88% were `ok` before and 99.06% after. The host starved both runs, by 0.9 and 0.2 cores.
With the new rule on a calm host, a pause had a p99 of 3.2 ms and a kill 8.7. The old rule's runs of those were starved, and had 21 and 6.6. **None of the aims is met by these runs.**

The crowded machine's own noise is over the target of 0.1%. In the run with 2.4% the p99 was 14 ms, which is past the timeout, so the generator was late itself.

Overload is no worse. Three nodes on one core, offered 18,000 events/s by 200 clients, stored 8,100 to 10,400 a second with the old rules, and 7,200 to 14,100 with the new, in seven runs each.
In the simulated crowd at a third over its capacity, hedges added 6% at most.

## A short timeout with no fault

With a timeout of 4 ms a call is hedged after 1.8, which is sooner than an answer counts as late. In [the crowd with real gates](deadlines.md#a-delay-that-is-no-queue), with windows held open, at the peak:

| | the median answer, ms | sends for a call | failed, of 255,000 | failed without hedges |
| --- | --- | --- | --- | --- |
| syncs of 0.5 ms | 0.97 | 1.005 | 0 | 0 |
| and all disks stall for 2 to 4 ms, about every 300 | 0.98 | 1.026 | 603 | 504 |
| syncs of 0.75 ms | 1.32 | 1.085 | 4 | |
| syncs of 1 ms | 1.69 | 1.164 | 1,046 | 1,035 |
| syncs of 1.2 ms | 1.98 | 1.191 | 5,819 | |

So these hedges gain nothing, and pass the budget's tenth. Without hedges, trials of nodes that had flagged an answer added 0.2%. The rest is probably the refund for a hedge that wins, and the free hedges after it.
On a calm host they are too few to explain a slower cluster, which we had suspected.

We tried never hedging before the usual time. With real windows, the stalls then cost 1.005 sends and 798 calls, against 1.035 and 1,150. But with random stalls of single nodes 10,737 calls failed, against 7,907.
Those are single runs, and the second figure varies widely. We kept the rule, since hiding one node's stall is what hedges are for.

That was the wrong choice. [On real nodes](rations.md#the-cause) the hedges and trials added 18% to a cluster with no core to spare, and were the main cause of its failures.
A call is now never hedged before the mean plus four deviations, nor once it has less than the mean left.

## Wrong guesses

- **A node that flags an answer is at fault.** With one shard of ten down, every such answer moved the caller on, so three nodes sent frames where one had. A node is now avoided only once another has done better. The gain in CPU wasn't measured here.
- **A resumed node is well.** It was avoided for 10 ms after its late answers, and every client came back while it caught up. That second's p99 was 34 ms. It is now avoided for as long as it was away, up to 2 s.
- **A node's refusal is free to resend.** For a node that lacks memory, that made 2,760 sends of 1,000 calls. Such a resend now counts as a hedge.
- **A link that is gone should be asked for again.** With fewer than three nodes left, the relay would have dialled a removed one without a pause.
