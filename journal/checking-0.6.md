# Checking 0.6 from the outside

**Problem.** This release changed what happens after a loss: breaks, epochs, salvage, the lease. Their own tests mostly run in the simulator, and the last release's bugs lay where such a mechanism met an ordinary operation.
So someone who wrote none of the changes recorded what callers sent and got back on real processes, and checked that record against the manual.

## Method

Each node runs in a network namespace of its own. Callers use HTTP, batches, gRPC, the proxy and the Go client, with skewed keys, retries, replays and differing copies of ids. There are about 50 features, fixed or drawn at random.
For each value, the checker works out every answer that the record allows. Values of very hot keys are sampled. Afterwards it compares the exported log and buckets with the record, and runs `audit`.
To test the checker, it was told that eight sends were acknowledged which were never made. It failed, with six missing events and hundreds of wrong values.

A **disaster** takes most or all disks while features change, shards move, and imports and erasures run:

| scene | the disks are |
| --- | --- |
| empty | emptied |
| marked | snapshots with the file `lost` |
| older | snapshots, and a peer or an observer knows better |
| rollback | all snapshots, and nothing knows better |
| fork | snapshots of the first three nodes, which run beside three later ones |

The checker then follows the runbook to one ending: `accept-loss` (waive), `import --complete`, `restore`, the disks' return, their salvage, or a return after `accept-loss`. Nodes are killed on the way.

**A loss excuses no `ok` value**, with three exceptions:

- The operator has accepted it. Then only the events that an export lacked just before are excused.
- Nothing that runs can know of it yet, as the [assumptions](../docs/limits.md) say.
- A lost copy from before the window needn't outrank a later copy of its id.

A second, simpler recorder runs two regions, with counts and sums only. It mixes switches, forced promotions, cuts under a lease, snapshots and accepted risks on either side.

## Promises

| checked | how |
| --- | --- |
| An acknowledged event stays, a refused one never counts, and an unknown one settles | the final export, and later reads. Settling isn't checked for events from before a disaster |
| An `ok` value is exact, and a `stale` one's age is true | every kind of value, with filters, resets and calendar windows |
| An id counts once, the earliest copy wins, and `duplicate` is right | the same |
| Closed buckets equal a recount | all but calendar buckets |
| The limits on simultaneous attempts | bursts on new keys |
| A cut-off node stores nothing and says no `ok`. A wrong clock dates nothing | cuts, and steps of up to 100 days in one process |
| A lost event lies in a gap that `status` names | an export before the gap is closed |
| A returned or salvaged disk brings back every event, with its fields | the same. Both histories declare a field, so they use one number twice |
| Neither side of a fork says a wrong `ok` once they have met | callers on both sides |
| A following backup flags a rollback, and a restore has all up to its `as_of` | rollbacks, and a new standby at the end |
| An erased identifier stays gone, and later events keep it | values and exported rows |
| Only imported copies are `imported` | `export --arrived` |
| Nodes of 0.5 roll forward and back, also through a loss, and with two regions | any of the above |
| A standby's age is true, a switch loses nothing, and a lease stops the old region | the second recorder, with callers on both regions |

**Not checked:** latency; TLS and tokens; five seats; over six nodes; real power cuts (a reboot only deletes the witness); full or failing disks; Kafka; `explain` and backtests; that an erased hash leaves the disks;
older disks whose observers stay down; `accept-risk --stopped`; a second `init`; salvaging a removed node; a Go client of 0.5, though its proxy ran; a real S3 server; and data older than minutes, but for imported rows.
Overload and short timeouts were in the mix, but only their answers were judged.

## Finds

| | what happened | in 0.5 | now |
| --- | --- | --- | --- |
| 1 | After a rollback, a following backup flagged nothing until every shard answered. With one machine off, another shard said `ok` 1 for 5 | it never flagged | mended |
| 2 | A standby went back to snapshots while `restore --follow` ran. A pass that was in flight recorded its position over the hole. After a planned switch, 1,084 events read `ok` 1,013 | yes | mended once the upgrade is finished |
| 3 | Recoveries load the same events many times. A backup copied 180,000 rows for 15,000 events, and shards then left service or imports stalled for minutes. No value was wrong | not tried | **open** |
| 4 | `erase` was stopped while it waited for a tombstone that was dated ahead. Its repeat exited 0 at once, and the next three events read `ok` 0 | yes | mended |
| 5 | An observer that returned on its newer disk had its notes overwritten before anyone read them, so a rollback stayed `ok` | yes | mended |
| 6 | After a resharding, `import --complete` called the same rows outranked on every run, and never closed its gap | yes | mended |

Each mended find has a short script, which failed before and passes on ebb0ce32. None lay on the request path.

Find 3 is the [cost of events that are loaded again](bugs/0.4-stall-2-events-that-are-loaded-again-grow-dearer.md): the profiles show look-ups of earlier copies.
Two to four clusters shared four cores, and a profiled node got 15 to 37% of one. It wasn't tried on cores of its own, so its size on a real machine is unknown.

**Wrong guesses.**

- The first rollbacks copied the disks one after another. Observers then knew better, and the scene was an ordinary accepted risk. The copies must be of one instant.
- A salvaged folder tells only of its own shards. The checker first expected flags on all keys after one.
- Find 6 didn't show with two copies of an id. It needs over four.

## Runs

Every run that reached its end is here, but for three that proved the checker and ported it. One of those failed because the checker took a reply without a time for the year 1.

| commit | mix | nodes | seed | disasters → how each ended | faults and commands | requests | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ec1be2ca | risk | 3 |  | marked ×3 → return | 19 | 15,836 | passed |
| ec1be2ca | risk | 4 |  | older ×3 → waive; older ×3 → waive | 29 | 22,184 | passed |
| 8484a117 | risk | 4 | 11496 | marked ×3 → complete | 20 | 35,177 | passed |
| 8484a117 | upgraderisk | 4 | 32599 | empty ×3 → waive | 18 | 32,916 | passed |
| 8484a117 | blind | 4 | 30501 | rollback ×4 → salvage | 22 | 42,716 | checker: it ended the assumption after one salvaged folder |
| 8484a117 | risk | 3 | 19248 | empty ×2 → complete; marked ×2 → waive | 26 | 63,156 | passed |
| 8484a117 | upgraderisk | 3 | 13814 | older ×2 → waive | 19 | 35,766 | passed |
| 8484a117 | clocks | 3 | 16347 |  | 30 | 19,679 | passed |
| 05fc49ab | fork | 6 | 6911 | fork → newer side | 19 | 44,477 | passed |
| 05fc49ab | fork | 6 | 26151 | fork → newer side | 15 | 41,972 | passed |
| 05fc49ab | fork | 6 | 553 |  | 6 | 7,134 | passed |
| 05fc49ab | fork | 6 | 2865 | fork → newer side | 16 | 32,553 | passed |
| 05fc49ab | rolling | 5 | 15790 |  | 20 | 21,134 | passed |
| 05fc49ab | long | 5 | 6844 | older ×3 → complete | 54 | 58,662 | passed |
| 05fc49ab | risk | 3 | 22946 | older ×2 → complete | 20 | 31,009 | passed |
| 05fc49ab | plain | 6 | 2780 |  | 30 | 32,239 | passed |
| 05fc49ab | risk | 3 | 21529 | marked ×2 → salvage | 17 | 34,179 | passed |
| 5b3576ce | rollback | 4 | 8626 | rollback ×4 → restore | 22 | 26,472 | find 1 |
| 5b3576ce | risk | 4 | 26566 | marked ×2 → waivereturn | 28 | 26,294 | passed |
| 5b3576ce | upgrade | 5 | 14732 |  | 46 | 26,629 | passed |
| 5b3576ce | risk | 5 | 4035 | older ×2 → return | 28 | 33,011 | find 3 |
| 5b3576ce | fork | 6 | 3169 | fork → newer side | 24 | 24,761 | passed |
| 5b3576ce | fork | 6 | 15971 | fork → older side | 18 | 49,575 | passed |
| 5b3576ce | rollback | 4 | 28733 | rollback ×4 → complete | 32 | 43,563 | passed |
| 899a5cc5 | blind | 5 | 4840 | rollback ×5 → return | 29 | 79,557 | finds 3, 4 and 5; ended early |
| 899a5cc5 | upgraderisk | 4 | 340 | marked ×3 → return | 26 | 42,937 | passed |
| 47c1bc2f | risk | 3 | 19344 | marked ×3 → waivereturn; older ×2 → return | 40 | 48,393 | passed |
| 9c538e8c | risk | 5 | 11910 | marked ×2 → salvage | 26 | 27,703 | passed |
| 9c538e8c | fork | 6 | 22754 | fork → newer side | 21 | 13,092 | passed |
| 9c538e8c | long | 5 | 25756 | marked ×5 → salvage | 114 | 30,947 | passed |
| 9c538e8c | fork | 6 | 17294 | fork → newer side | 21 | 13,410 | passed |
| 9c538e8c | blind | 3 | 10784 | rollback ×3 → return | 23 | 14,747 | passed |
| 9c538e8c | rollback | 5 | 3781 | rollback ×5 → restore; rollback ×5 → complete | 34 | 26,999 | find 6 |
| b9334396 | plain | 5 | 25447 |  | 39 | 11,665 | passed |
| b9334396 | fork | 6 | 25133 | fork → older side | 17 | 14,084 | passed |
| b9334396 | upgraderisk | 3 | 32080 | empty ×2 → complete | 25 | 13,778 | passed |
| b9334396 | risk | 5 | 31390 | empty ×2 → waive | 20 | 13,263 | passed |
| b9334396 | risk | 3 | 30241 | marked ×2 → waivereturn | 23 | 15,884 | passed |
| b9334396 | long | 3 | 9277 | older ×2 → complete | 82 | 18,326 | passed |
| b9334396 | rollback | 3 | 12472 | rollback ×3 → complete | 28 | 13,581 | passed |
| a78dd31c | rollback | 4 | 32193 | rollback ×4 → salvage | 38 | 16,711 | passed |
| a78dd31c | busy | 3 | 12528 |  | 15 | 106,466 | passed |
| a78dd31c | busy | 3 | 30442 |  | 9 | 191,426 | passed |
| a78dd31c | busy | 3 | 7340 |  | 17 | 137,811 | passed |
| a78dd31c | fork | 6 | 5840 | fork → older side | 20 | 12,399 | passed |
| a78dd31c | upgrade | 3 | 28605 |  | 67 | 13,115 | passed |
| a78dd31c | rollback | 4 | 23490 | rollback ×4 → complete | 13 | 24,283 | find 6 |
| a78dd31c | upgrade | 3 | 17293 |  | 69 | 14,327 | passed |
| 773928bb | labels | 3 | 5 | marked ×3 → salvage; marked ×2 → salvage | 24 | 17,630 | passed |
| 773928bb | busy | 3 | 16699 |  | 18 | 102,398 | passed |
| 773928bb | clocks | 3 | 1097 |  | 37 | 9,673 | passed |
| 773928bb | labels | 3 | 18255 | rollback ×3 → salvage | 43 | 14,010 | passed |
| 773928bb | labels | 4 | 467 | rollback ×4 → return | 31 | 12,283 | passed |
| 773928bb | busy | 3 | 15653 |  | 29 | 153,180 | passed |
| 773928bb | plain | 6 | 9444 |  | 43 | 12,682 | passed |
| 773928bb | clocks | 4 | 27936 |  | 29 | 8,005 | passed |
| 773928bb | labels | 3 | 25264 | empty ×2 → salvage; rollback ×3 → salvage | 57 | 23,528 | passed |
| 773928bb | labels | 3 | 26109 | marked ×3 → salvage | 45 | 13,856 | passed |
| c448e011 | upgraderisk | 5 | 14150 | empty ×2 → complete; empty ×2 → return | 55 | 21,816 | passed |
| c448e011 | fork | 6 | 10677 | fork → newer side | 16 | 16,496 | passed |
| c448e011 | copies | 3 | 14022 |  | 18 | 84,791 | passed |
| c448e011 | copies | 3 | 704 |  | 29 | 96,173 | passed |
| c448e011 | copiesup | 3 | 18229 |  | 16 | 51,914 | passed |
| c448e011 | copiesup | 3 | 10338 |  | 13 | 49,359 | passed |
| c448e011 | copiesup | 3 | 11549 |  | 18 | 51,984 | passed |
| c448e011 | copiesup | 3 | 28865 |  | 15 | 50,298 | passed |
| c448e011 | copiesup | 3 | 3404 |  | 17 | 48,769 | passed |
| c448e011 | copiesup | 3 | 6625 |  | 18 | 49,375 | passed |
| c448e011 | copiesup | 3 | 8948 |  | 12 | 55,517 | passed |
| c448e011 | copiesup | 3 | 11330 |  | 13 | 47,892 | passed |
| ebb0ce32 | rollback | 4 | 22764 | rollback ×4 → restore | 29 | 9,919 | passed |
| ebb0ce32 | upgraderisk | 3 | 31737 | empty ×2 → complete; marked ×2 → complete | 41 | 22,781 | passed |
| ebb0ce32 | risk | 4 | 17721 | empty ×3 → waivereturn | 20 | 19,450 | passed |
| ebb0ce32 | fork | 6 | 28900 | fork → older side | 22 | 14,623 | passed |
| ebb0ce32 | upgrade | 3 | 7221 |  | 70 | 14,235 | passed |
| ebb0ce32 | busy | 3 | 16439 |  | 19 | 196,068 | passed |
| ebb0ce32 | copies | 3 | 25282 |  | 19 | 58,547 | passed |
| ebb0ce32 | clocks | 5 | 29566 |  | 38 | 8,526 | passed |
| ebb0ce32 | plain | 4 | 22975 |  | 49 | 26,569 | passed |

That is 79 runs, 56 disasters, 2,297 faults and commands, 3,078,345 requests and 70,741,376 checked values.

The mixes `upgrade`, `upgraderisk`, `rolling` and `copiesup` start on 0.5. `blind` is a rollback without a backup, `long` leaves its gap open for 80 s, and `labels` declares fields.
`copies` has 80% differing resends, `busy` the highest rate, and `plain` every fault but disasters and clocks. A seed doesn't fix the timing.

### Two regions

| commit | seed and options | operations | events | result |
| --- | --- | --- | --- | --- |
| 05fc49ab | 30431 | 5 | 16,330 | find 3 |
| 05fc49ab | 19031 | 12 | 15,420 | find 3. `--complete` also refused, since the standby was promoted before it had a whole backup |
| 5b3576ce | 26256 | 13 | 12,380 | find 2 |
| 899a5cc5 | 22329 | 11 | 11,670 | passed |
| 5b3576ce | 23513 | 9 | 13,040 | find 3 |
| 47c1bc2f | 31703 --lease | 7 | 12,060 | passed |
| 47c1bc2f | 2644 --lease | 4 | 8,850 | passed |
| 9c538e8c | 28225 --lease | 8 | 11,470 | passed |
| 9c538e8c | 7339 --lease | 9 | 9,630 | passed |
| 9c538e8c | 24713 --lease | 7 | 12,310 | passed |
| b9334396 | 17560 --lease | 5 | 11,170 | passed |
| b9334396 | 14312 | 16 | 12,070 | passed |
| b9334396 | 22603 --lease | 5 | 8,680 | passed |
| a78dd31c | 25204 | 7 | 21,050 | passed |
| a78dd31c | 10562 | 11 | 20,650 | find 3 |
| 773928bb | 8163 --lease | 9 | 10,260 | passed |
| 773928bb | 7005 | 9 | 16,410 | find 3 |
| c448e011 | 18815 --lease --s3 | 6 | 10,460 | passed |
| c448e011 | 27256 --upgrade | 15 | 15,200 | passed |

Three more were stopped to free the cores, and one of those had stalled as in find 3. From 899a5cc5 until find 2 was mended, a standby's values weren't judged just after its own rollback.

## The second check: revisions, regrouping and speed work

Later work on 0.6 changed how events are counted, placed, admitted and kept. Again someone who wrote none of it checked it on real processes, by the method above, with the model extended from the manual.
It found no loss and no wrong value. Two or three faults and commands run at a time: kills, pauses, stutters, cuts, emptied disks, changes of features, reshardings, erasures and imports.
Each run ends with reads at rest, the exported log and buckets, and `audit`.

### Promises

These come on top of the first four rows of the table above, and its row on erasures.

| checked | how | mix |
| --- | --- | --- |
| The highest revision that has a say wins, a withdrawal takes the event back, and other features keep the lowest | a quarter of the events get up to four revisions: late, out of order, tied, or with another key or time | all |
| A losing revision gets the warning `outranked`, and an id without differing copies never does | each reply. The first half only in runs without an erasure | all |
| A `refused` event is never stored, though a proxy and a Go client resend. One that they keep is stored, or counted as given up | the final export, and their counts | all |
| A regrouping changes no value, never says `backfilling`, and keeps the limit on attempts | `place_by` changes every few seconds. From 064ddf9d, bursts are also judged on a placed key | `regroup` and most others |
| Nodes of 0.5 roll forward and back, and then take `place_by` and revisions | beside a proxy of 0.5, or Go clients of 0.5 | `upgrade`, `oldclient` |
| Turns leave the buckets equal to a recount | no extremes or resets, since their corrections stop the turns | `turns` |
| Hedges, gathering and shedding change no answer | timeouts of 4 to 10 ms, with floods of twenty times the rate; six nodes with four shards | `overload`, `gateways` |
| A cluster that awaits its history says no `ok` without it | the model counts 3,000 earlier events from the start, and they are imported halfway | `awaiting` |
| A shorter id memory gives the old or the new count until the regrouping ends, and then the new. A lean log changes no value | windows of 20 to 30 s, and id memories of 4 to 25 s | `expiry`, `shorten`, `lean` |
| A standby's age is true, and a switch loses nothing | it is read under load, then promoted, read and audited. Some runs kill `backup` and `restore` | `standby`, `busy`, `fast`, and where noted |
| Reused rows and entries corrupt nothing | up to about 4,500 calls a second, with pauses, drains, lost packets, a backup and `explain` | `busy`, `fast` |

### What the checker can catch

| planted | result |
| --- | --- |
| 26 sends recorded as acknowledged, and never made | caught: 20 copies missing from the log, and thousands of wrong values |
| the flaw `withdrawal-not-backfilled` | missed in two runs. Caught, with over 600 wrong values, once the run ended by adding a filtered feature that is alone in its group |
| the flaw `switch-reads-at-once` | **missed** in two runs, the second with bursts on a placed key |
| the flaw `lean-drops-hiding-copy` | **missed** in one run |

So these runs say little about the instant of a switch, or about what a lean log must keep. Only the Go tests hold those rules.

### Finds

| | what happened | now |
| --- | --- | --- |
| 7 | On starved cores, some calls got `clock_skew` though no clock was wrong. By its code, a resender that sees this gives up every event that it has stamped. With the default id memory, a proxy gave up 436 of 4,603 kept events in one run, and a Go client 351 of 3,407 in another. None had been acknowledged, and all were counted as given up | [fixed](resends.md): only the refused call's own event is given up. Which node refused, and why, wasn't traced. It came with three clusters on four cores, and didn't recur at a lower rate |

**Wrong guess.** The checker wanted `outranked` for a retry of revision 0 that asks for the same amount as the winning revision. Such a copy is no revision, and nothing of it is ignored.

**Not checked:** disasters, forced promotions and leases beside the new mechanisms; wrong clocks; five seats; latency, and the shares of `ok` under overload; `explain`'s replies; the scorers' libraries; rates near the peak; and data older than minutes, but for imported rows.
Most mixes hardly use the turns: at their ends the nodes had accepted 335 vouchers, and recomputed 12,958 runs. In the calm `turns` run it was 71 and 74. Nothing shows that callers gathered on fewer gateways. With windows of seconds, few or no buckets are left to compare at the end.

### Runs

Every run without a plant is here. `plain` has the ordinary faults and commands. `regroup`, `oldclient` and `gateways` always use TLS.

| commit | mix | also | seed | faults and commands | requests | result |
| --- | --- | --- | --- | --- | --- | --- |
| 6c9e36b0 | plain | TLS | 2 | 7 | 14,652 | passed |
| dd0c9df4 | turns |  | 20586 | 9 | 53,551 | passed; find 7 |
| dd0c9df4 | upgrade |  | 2358 | 20 | 44,746 | passed |
| dd0c9df4 | expiry |  | 32666 | 21 | 57,812 | passed; find 7 |
| dd0c9df4 | standby |  | 31281 | 24 | 39,101 | passed |
| dd0c9df4 | shorten |  | 2669 | 18 | 76,126 | passed |
| dd0c9df4 | regroup |  | 30561 | 17 | 54,705 | passed |
| dd0c9df4 | overload |  | 16363 | 21 | 119,428 | passed; 35 replies were over 1.5 s late |
| dd0c9df4 | awaiting |  | 30944 | 28 | 81,842 | passed; find 7 |
| dd0c9df4 | oldclient |  | 26808 | 33 | 35,979 | checker: it exported during a resharding, so the log went unchecked |
| dd0c9df4 | gateways |  | 11016 | 23 | 36,593 | checker: it wanted a warning that the manual doesn't promise |
| 79f443bf | lean |  | 17729 | 31 | 32,693 | passed |
| 79f443bf | regroup | `--leave-keys` | 21994 | 30 | 22,294 | passed |
| 79f443bf | overload |  | 304 | 23 | 68,049 | passed |
| 79f443bf | turns |  | 7371 | 26 | 25,052 | passed |
| 79f443bf | upgrade | `--leave-keys`, a standby | 28193 | 42 | 30,188 | passed |
| 79f443bf | shorten | a standby, turns lean | 25030 | 27 | 31,094 | passed |
| 48dd8b50 | plain | random features, TLS, `--leave-keys` | 28719 | 31 | 25,194 | passed |
| 48dd8b50 | expiry | random features | 27811 | 40 | 30,350 | passed |
| 48dd8b50 | gateways | `--leave-keys` | 29192 | 23 | 25,036 | passed |
| 48dd8b50 | oldclient |  | 27471 | 51 | 26,257 | passed |
| 48dd8b50 | regroup | random features, joins and removals | 24833 | 24 | 21,853 | passed |
| 48dd8b50 | awaiting | a standby | 9243 | 24 | 48,791 | passed |
| 48dd8b50 | shorten | random features, from the default | 6399 | 28 | 26,908 | passed |
| 48dd8b50 | lean | random features, a standby | 8829 | 48 | 32,809 | passed |
| 064ddf9d | busy |  | 16325 | 26 | 99,360 | passed |
| bd28aa7a | fast |  | 322 | 18 | 172,639 | passed |
| bd28aa7a | upgrade | a standby | 22709 | 23 | 27,836 | passed |
| bd28aa7a | overload | TLS | 26560 | 21 | 78,282 | passed |
| bd28aa7a | shorten | `--leave-keys`, turns lean | 29150 | 24 | 27,671 | passed |
| bd28aa7a | regroup |  | 12411 | 31 | 32,812 | passed |
| bd28aa7a | turns |  | 22322 | 35 | 27,902 | passed |
| bd28aa7a | oldclient |  | 13493 | 45 | 22,742 | passed |
| bd28aa7a | gateways |  | 30783 | 24 | 24,136 | passed |
| bd28aa7a | awaiting |  | 5444 | 17 | 12,880 | passed |
| f0113e8d | busy |  | 8160 | 23 | 43,614 | passed |
| f0113e8d | lean | TLS | 15200 | 25 | 23,694 | passed |
| f0113e8d | turns | one fault at a time | 15796 | 4 | 51,246 | passed |
| f0113e8d | standby | TLS | 12311 | 24 | 22,249 | passed |

That is 39 runs, 1,009 faults and commands, 1,728,166 requests and 38,488,150 checked values.

## The third check: new kinds of feature, doors and returns

The last work on 0.6 added lifetimes, `last` and `same`, chosen windows, derived fields and wider filters. It also added doors, replicas that only store, copies from two peers and rations, and made `--leave-keys` the default.
Someone who wrote none of it extended the first check's model from the manual. It found no loss, no wrong value and no crash. It found one outage and one needless gap, and both are fixed.

Every run has `--leave-keys` and the new kinds of feature, except that `turns` has no extremes or lists. A quarter of the calls choose windows, and Go clients that coordinate directly are among the callers.
Each run ends with reads at rest, the exported log and buckets, and `audit`. A **switch** then restores a following backup into a new cluster, promotes that, and checks its values too.

| mix | what it adds to kills and pauses | what it checks |
| --- | --- | --- |
| `life` | windows of up to 12 s and id memories of 5 or 10 s, with emptied disks, reshardings, erasures and changes of features | lifetime values outlast the log, also in a backup, and `since` is true |
| `doors` | `--doors=always`, short timeouts, and callers that die or lose some of the nodes | a `refused` event is never stored, and an `unknown` one counts on all its keys or none |
| `catchup` | a second node dies while the first is away, catching up or emptied | values and the log |
| `turns` | up to about 900 calls a second, with one fault at a time | buckets equal a recount, though replicas accept vouchers |
| `overload` | floods of twenty times the rate, with timeouts of 4 or 10 ms on 60% of calls | outcomes and values, as in `doors` |
| `upgrade` | nodes go from 0.5 and back, and the new kinds are added after `upgrade finish` | values and the log |
| `broad` | most of those faults at once, with joins, removals, imports and audits | all of those |

The log outlasts its windows by five minutes. So two `life` runs took eight or nine minutes, and the others but the first used a **hastened** build, with 15 s in place of those five minutes.
`fault-test --doors` also passed once, with `--leave-keys`.

### What the checker can catch

| planted | result |
| --- | --- |
| 4 sends recorded as acknowledged, and never made | caught: all four missing from the log, and hundreds of wrong values |
| the flaw `lifetime-stays-with-giver` | caught, with over 3,000 wrong values |
| the flaw `chosen-has-its-end` | caught |
| the flaw `last-short-list-trusted` | missed at first. Caught, with about 500 wrong values, once some callers corrected most of a key's newest events. Most later runs have such callers |
| the flaw `lifetime-expires-uncarried` | **missed** in one run |
| the flaw `door-confirms-by-first` | **missed** in one run |
| the flaw `stored-stays-uncounted` | **missed** in three runs, two of them with backlogs of 50,000 events or more |

So these runs say little about carrying that falls behind, about a door's confirmations, or about replicas that only store. Nothing shows that a replica was in that state for long. Only the Go tests hold those rules.

### Finds

| | what happened | now |
| --- | --- | --- |
| 8 | An `audit` under load found differences in `last` and `same`, and seven of nine replicas left service for about 5 s, all three of one shard among them. No value was wrong | fixed in 3c3a4c07 |
| 9 | A cluster that 0.5 founded doesn't know when that was. So a lifetime's `since` is 1970 if no event had expired when the feature was added | the manual says so |
| 10 | A cluster from 0.5 had finished its upgrade, and was changing its shard count. One node came back with an empty disk, and two seconds later kept the logs of two shards as perhaps the last copies. From about then on, all values were `stale` (`backfilling`) as after a loss. No operator had accepted a risk, and the export had every acknowledged event | fixed |

**Find 8.** New events push others out of a resident list. If they are then corrected, the list is short and its key is flagged, as designed. The runs get only the corrections, so their list is whole.
The comparison of the two allowed for an unsure extreme, but not for an unsure list. Replicas also make that comparison by themselves, so it needed no operator, though we saw it only in audits.
Now a short list marks its oldest bucket unsure, and only later ones are compared. In 45 s of audits and recomputes, replicas left service 15 times before the fix and never after it.
`audit.AListThatHasRunShortIsComparedAsFarAsItGoes` shows it. The checker had audited mostly at rest, when a recompute has just filled the lists again.

A replica whose resident records differ still leaves service without waiting until it can be spared. So any other false difference that all replicas share would stop a shard for seconds.

**Find 10.** Those two shards had just retired. A replica takes a map that drops its shard for one of another history if its own definitions don't retire the shard, and those of one that is catching up may be too old to.
So it kept its log as diverged, which opened a gap on all keys. Our first guess blamed the upgrade and the empty disk, but in the simulator a plain restart about 0.1 s before the retirement is enough.
Now only a replica that serves and isn't lagging judges that. `sim.ANodeThatCatchesUpWhileItsShardRetiresFlagsNothing` shows it.

**Not checked:** revisions, except by the fault test, and so `last` with `revisions: latest`; the closed buckets of lifetimes and lists, except by `audit`; disasters, wrong clocks and TLS; five seats; doors that open by themselves; latency; rates near the peak; and data older than minutes, but for imported rows.

### Runs

Every run without a plant is here, and all came before the fix of find 10. One more was stopped, since two clusters on four cores starved each other.

| commit | mix | also | seed | faults and commands | requests | result |
| --- | --- | --- | --- | --- | --- | --- |
| c6069299 | life | a switch | 17618 | 20 | 57,228 | checker: a `same` without its field |
| 9ce4ac3f | doors |  | 10854 | 21 | 9,413 | passed |
| 9ce4ac3f | life | hastened, a switch | 23098 | 46 | 23,963 | passed |
| fb37b692 | upgrade |  | 20376 | 29 | 21,791 | find 9 |
| fb37b692 | overload |  | 7422 | 20 | 29,509 | passed |
| fb37b692 | life | hastened, random features, a switch, its backup pauses | 24932 | 42 | 18,020 | passed; new features waited, as the hastened build had one slack unscaled |
| fb37b692 | catchup |  | 15925 | 21 | 37,980 | passed |
| fb37b692 | turns |  | 20812 | 8 | 175,343 | checker: it sent an undeclared type |
| fb37b692 | doors | random features | 5582 | 24 | 9,947 | passed |
| fb37b692 | life | hastened, a switch, a lean log | 17839 | 42 | 15,783 | passed; the same |
| 9ce4ac3f | life | a switch | 22421 | 72 | 67,821 | checker: a `same` without its field |
| fb37b692 | broad | random features, a switch | 16188 | 34 | 12,720 | passed |
| eea377a9 | upgrade | hastened, a switch | 22319 | 38 | 21,508 | passed |
| eea377a9 | overload | random features | 84 | 23 | 20,115 | passed |
| eea377a9 | life | hastened, random features, a switch, its backup begins late | 20484 | 41 | 30,373 | passed |
| eea377a9 | broad | a switch | 3583 | 28 | 21,033 | passed |
| eea377a9 | turns |  | 24192 | 9 | 160,958 | passed |
| 0c0d7c38 | catchup | random features | 8133 | 19 | 31,185 | passed |
| 0c0d7c38 | doors | a busy client | 9793 | 29 | 13,444 | passed |
| 0c0d7c38 | life | hastened, a switch, its backup pauses | 19484 | 39 | 26,565 | passed |
| 0c0d7c38 | life | hastened | 10479 | 44 | 30,411 | passed |
| ff96fe23 | catchup | a large backlog | 9816 | 6 | 20,613 | passed |
| ff96fe23 | broad | a switch | 16801 | 21 | 19,177 | find 8 |
| 19a090ea | doors |  | 9956 | 29 | 15,772 | passed |
| ff96fe23 | turns |  | 3385 | 12 | 146,721 | passed |
| 19a090ea | catchup | a large backlog | 14105 | 4 | 27,453 | passed |
| 19a090ea | overload |  | 14903 | 28 | 76,278 | passed |
| 19a090ea | broad | random features, a switch | 30756 | 25 | 39,423 | passed |
| 19a090ea | upgrade | a switch | 27452 | 30 | 17,644 | passed |
| 3c3a4c07 | doors | only audits and recomputes | 13478 | 59 | 15,749 | passed |
| 19a090ea | catchup | a large backlog | 28531 | 16 | 24,679 | passed |
| 19a090ea | doors | only audits and recomputes | 32439 | 71 | 17,499 | find 8 |
| 19a090ea | overload | random features, a busy client | 25577 | 32 | 96,732 | passed |
| 19a090ea | life | a switch | 7904 | 79 | 44,296 | passed |
| 3c3a4c07 | upgrade | random features, many audits | 3129 | 31 | 17,485 | find 10. The checker also overflowed on ages of over 24 days, and misjudged 71 stale values |
| 3c3a4c07 | life | hastened, a switch, many audits | 28105 | 43 | 20,526 | passed |
| 3c3a4c07 | broad | a switch, many audits | 2898 | 29 | 24,652 | passed |
| 3c3a4c07 | doors | random features, many audits | 8434 | 42 | 17,662 | passed |
| 3c3a4c07 | overload | random features, a busy client | 18317 | 26 | 87,622 | passed |
| 3c3a4c07 | catchup |  | 27024 | 113 | 26,121 | passed |
| 3c3a4c07 | catchup |  | 19955 | 77 | 29,223 | passed |

That is 41 runs, 1,422 faults and commands, 1,620,437 requests and 38,543,596 checked values.

## The fourth check: everything at once

The earlier checks each left something out: revisions beside the new kinds of feature, TLS, wrong clocks or high rates. The third also missed three planted flaws.
This one wrote the model's new parts afresh from the manual, and put all of those in one mix. It found one wrong answer, which is fixed, and no lost event or crash.
Its author wrote none of the engine, but did write that fix.

Callers use HTTP/1.1, HTTP/2, batches, unary and streamed gRPC, a proxy that resends, and Go clients that are quiet, busy, blocking or resending. A tenth of the calls have a timeout of 4 or 10 ms, a fifth choose windows, and up to a fifth of the events get revisions.
The full set has 60 features, and 15 more come and go. Two or three faults and commands run at a time, except in `laggard`, `turns` and `peak`.
Each run ends with reads at rest, the exported log and buckets, and `audit`. Where a mix has a **switch**, a backup is then restored into a new cluster, which is promoted and checked in the same way against the same record.

### Promises

| the requirements or the manual promise that | checked by |
| --- | --- |
| an acknowledged event survives a minority's crash or partition | the final export, and every later value |
| a cut-off node acknowledges nothing, and says no `ok` | each call to a node while it is isolated |
| a `refused` event never counts, and an `unknown` one ends up on all its keys or on none | the export, and values from 10 s after the faults have ended |
| a read counts all that was acknowledged before it, and a reply its own event | every kind of value. Those of keys with hundreds of events are sampled |
| an id counts once, the earliest copy wins, and then the highest revision that has a say | the same, with `duplicate`. `outranked` must never come without a differing copy |
| a `stale` value's age is true, also on a standby | the same, as of that age |
| closed buckets equal a recount of the log | all but those of calendars, lifetimes, `last` and `same`, which only `audit` checks |
| a chosen window is rounded outward, and has just its own events | its bounds and its value |
| a prefix, a domain or a network is derived alike by every way in, and outlasts its source's erasure | values and exported rows |
| a lifetime has every event from its `since` on, though the log has expired | values, also after a switch and after `import --complete` of an export |
| simultaneous attempts keep their limit | bursts on new keys |
| a wrong clock dates no event and moves no window | steps of 1.5 s to 100 days in one node or the proxy |
| a resending Go client stores each event that it keeps, or counts it as given up | the export, against `Resends` |
| an erased identifier stays gone, and later events keep it | values and exported rows |
| changes of features, regroupings, reshardings, joins and the upgrade change no answer | all of the above. No old feature may say `backfilling` |
| a planned switch loses nothing | the two clusters' logs must have the same copies |

### Mixes

All but `laggard`, `grow` and `smoke` draw their faults from kills, pauses, emptied or older disks, and changes of features. Those mixes also reshard, but for `peak`, and erase, but for `turns`.

| mix | what it adds |
| --- | --- |
| `broad` | TLS, four or five nodes, cuts, reboots, joins, imports, audits, a killed proxy, and a standby that is read under load and then switched to |
| `random` | 52 features drawn at random, all nodes killed at once, and a switch |
| `doors` | TLS, six nodes with `--doors=always`, and coordinators that lose some of the nodes |
| `overload` | TLS, three nodes on one core, floods of twenty times the rate, 60% short timeouts, and a switch |
| `clocks` | TLS, wrong clocks, and a switch |
| `life` | windows of up to 12 s, an id memory of 8 s, and a switch. Most runs stop the whole cluster for longer than the log is kept |
| `laggard` | a replica is kept behind by a narrow link while a second one is away, and callers read each event back at once |
| `five` | five seats on six nodes, with doors and partitions |
| `turns` | TLS, about 5,000 calls a second, and only features that let replicas take turns |
| `fast` | TLS, and 10,000 to 55,000 recorded calls a second. Over half failed in most runs, since the recorder or the nodes were starved |
| `peak` | TLS, and about 100,000 more events a second from two Go clients. These aren't recorded, but each reply's count for its card is checked |
| `upgrade` | TLS, nodes that go from 0.5 and back, `upgrade finish`, and a switch. Its features are those that 0.5 knows |
| `grow`, `smoke` | only reshardings and pauses, to count a backup's rows; no faults, to prove the checker |

A **hastened** build has 15 s in place of the log's five minutes of slack. It also has **small files**: 128 KiB for each log file in place of 32 MiB. The first `life` run lacked those.

### What the checker can catch

| planted flaw | result |
| --- | --- |
| `lifetime-expires-uncarried` | caught in two runs of three, with 2,400 and 19 wrong values |
| `door-confirms-by-first` | caught: 89 values that lacked an event which other keys had, and three wrong buckets |
| `stored-stays-uncounted` | missed at first. Caught, with 49 wrong values, once callers read their events back |
| `door-keeps-window-places` | caught: 43 wrong values, and 6,044 windows that were wrongly invalid |
| `one-refused-send-refuses` | caught: a refused copy in the log, and 218 wrong values |
| `relayed-clock-unchecked` | caught: one event stored with a wrong clock's stamp |
| `withdrawal-leaves-no-trace` | **missed** in one run of 25 s without faults |

Each of the third check's misses needed a scene of its own:

- **Carrying.** The log expires by whole files, and a run of minutes hardly fills one of 32 MiB. So next to nothing had expired. With small files, an outage that outlasts the log makes carrying late.
- **Doors.** One coordinator must lose a shard while another, whose rows share its frames, doesn't.
- **Replicas that only store.** The flaw lowers a value for a moment, and on a busy key the `unknown` events hide that. A quiet key that is read just after its event shows it.

### Finds

| | what happened | now |
| --- | --- | --- |
| 11 | An export was restored with `import --complete`. A lifetime `max` then read `ok` and `null`, with a `since` from before the event of 9,000 that the source still had | [fixed](lifetime.md#exports) in 67322cc0 |

No value on the source showed it. The checker also asked that each lifetime value rest on some exported row, and 2 of 15,657 reads didn't. A short script then made the wrong answer on real processes.

**The backup of 132,000 rows.** Someone had seen a backup grow that large for 18,500 events during a resharding. We no longer have that run, but a hastened `life` run did the same: 135,450 rows for 56,028 requests.
A build that logged each row as the backup read it showed three causes. None changes a count, and [the manual](../docs/backup.md#what-a-backup-keeps) now names them.

| cause | size |
| --- | --- |
| Each carried copy is a new row. A hastened cluster carries every key about twice a minute, where a real one does so once in its longest window | 13,586 of 40,503 rows in one run, and the backup kept growing after the load had stopped |
| A retiring shard's events are logged again by their takers. With a lifetime feature, that goes for keys that return to a former shard too | without lifetimes, 5,000 events became 7,484 rows after nine reshardings. With them and three reshardings, 10,081 became 15,003 |
| An event whose frame wasn't confirmed is read from each of its shards, and again whenever one of those retires | 13,004 of 40,656 rows for 13,531 events, on five shards with pauses |

**Slow returns.** In three `overload` runs, a node that had come back wasn't ready for 80 s under load, and once not for over two minutes. It had a fifth to a third of a core, and the core was full. No value was wrong.

**Wrong guesses.**

- The checker dated an unanswered event without a `time` by its exported row, or else by when it was sent. A paused node stamps such an event late, and in `life` its row has expired. That looked like 262 wrong values. We traced a few to such events, and the others that were printed date from the same two faults.
- Our first answer was to excuse every value on such a key. It excused 93 values in the one run that missed the flaw in carrying. No run without a plant used the excuse. Now such calls have a `time` in `life`.

**Not checked:** latency, and so the reply by its timeout; that one faulty node flags nothing, since the host was too crowded to tell; the peak rate with all features, or with several shards; a wrong clock in a Go client, other than the proxy's;
disasters, forced promotions and leases; real power cuts, and full or failing disks, since the folders were in RAM; S3, Kafka, `explain` and the scorers' libraries; doors that open by themselves; and data older than a quarter of an hour, but for imported rows.

### Runs

Every run without a plant is here. The engine was frozen at 119a03a1. The later commits have the turns for TLS handshakes, and f1dcdf3c is the final code.

| commit | mix | also | seed | faults and commands | requests | result |
| --- | --- | --- | --- | --- | --- | --- |
| cbdcaf71 | smoke |  | 30481 | 0 | 6,273 | checker: it took the blank standby's refusals for mistakes |
| cbdcaf71 | clocks |  | 8549 | 23 | 35,009 | passed |
| cbdcaf71 | broad |  | 26763 | 27 | 51,209 | passed |
| cbdcaf71 | life | hastened | 17556 | 52 | 107,757 | find 11 |
| cbdcaf71 | laggard |  | 29940 | 3 | 342,321 | passed |
| cbdcaf71 | doors |  | 22795 | 23 | 279,797 | passed |
| cbdcaf71 | fast |  | 25783 | 20 | 885,350 | checker: it exported during a resharding, so the log went unchecked |
| cbdcaf71 | overload |  | 18657 | 15 | 386,767 | values passed. A node wasn't ready two minutes after its return |
| cbdcaf71 | turns |  | 22631 | 6 | 481,143 | passed |
| cbdcaf71 | random |  | 19205 | 14 | 93,630 | checker: the same, for the buckets |
| cbdcaf71 | five |  | 11725 | 20 | 97,168 | passed |
| cbdcaf71 | life | hastened | 13322 | 39 | 94,633 | passed |
| 67322cc0 | broad |  | 20352 | 21 | 34,982 | passed |
| e8d642cc | laggard | an added log line | 13435 | 6 | 153,652 | passed |
| 67322cc0 | overload |  | 17656 | 29 | 218,273 | passed |
| 67322cc0 | grow | an added log line | 26734 | 8 | 13,995 | passed |
| 67322cc0 | clocks |  | 6621 | 17 | 30,539 | passed |
| 67322cc0 | grow | an added log line | 22815 | 24 | 20,422 | passed |
| 67322cc0 | doors |  | 9779 | 20 | 253,466 | passed |
| b9218559 | grow |  | 1363 | 29 | 45,541 | passed |
| b9218559 | life | hastened, restored from an export | 15136 | 50 | 73,687 | checker: events that a paused node had stamped late |
| b9218559 | fast |  | 28338 | 14 | 930,492 | passed |
| b9218559 | random | small files | 13974 | 16 | 55,427 | passed |
| b9218559 | turns | small files | 29170 | 8 | 488,449 | passed |
| b9218559 | doors |  | 1912 | 45 | 243,506 | passed |
| b9218559 | life | hastened, an added log line | 3436 | 46 | 19,699 | passed |
| b9218559 | overload | small files | 2458 | 17 | 238,222 | passed |
| b9218559 | life | hastened, a lean log, a standby follows | 2725 | 61 | 56,028 | values passed. The export lacked rows from before a `since` |
| b9218559 | five | small files | 16112 | 24 | 109,761 | passed |
| b9218559 | clocks | small files, random features | 7053 | 25 | 32,907 | passed |
| cdc2504a | upgrade |  | 18661 | 25 | 54,754 | passed |
| b9218559 | life | small files | 14893 | 150 | 80,052 | values passed. The export lacked rows, as in find 11 |
| b9218559 | broad | small files, restored from an export | 29303 | 38 | 39,497 | passed |
| c0adc0c5 | doors |  | 16271 | 37 | 251,913 | passed |
| c0adc0c5 | life | hastened, restored from an export | 28070 | 68 | 62,733 | passed |
| c0adc0c5 | broad |  | 23977 | 22 | 36,653 | passed |
| c0adc0c5 | life | hastened, its backup begins late | 7565 | 33 | 50,943 | passed |
| c0adc0c5 | overload |  | 26262 | 15 | 219,374 | passed |
| c0adc0c5 | clocks |  | 23837 | 16 | 45,757 | passed |
| c0adc0c5 | laggard | small files | 4413 | 7 | 169,921 | passed |
| 119a03a1 | broad |  | 27959 | 20 | 48,600 | passed |
| 119a03a1 | doors |  | 2049 | 31 | 261,582 | passed |
| 119a03a1 | overload |  | 11991 | 19 | 306,000 | passed. A node took 96 s to be ready |
| 119a03a1 | laggard |  | 12064 | 8 | 179,903 | passed |
| 119a03a1 | life | hastened, restored from an export | 10391 | 67 | 56,738 | passed |
| 119a03a1 | life | hastened, TLS, a lean log, a standby follows | 5612 | 41 | 74,945 | passed |
| 119a03a1 | clocks |  | 23505 | 25 | 31,014 | passed |
| 119a03a1 | five |  | 4666 | 14 | 121,464 | passed |
| 119a03a1 | life | small files, restored from an export | 22261 | 118 | 70,568 | passed |
| 119a03a1 | upgrade |  | 22534 | 32 | 48,858 | passed |
| 119a03a1 | turns |  | 20802 | 8 | 443,328 | passed |
| 119a03a1 | random | small files, TLS | 6957 | 13 | 52,378 | passed |
| 119a03a1 | fast |  | 30710 | 10 | 833,974 | passed |
| 119a03a1 | doors | small files, a standby follows, wrong clocks, floods | 24376 | 23 | 160,257 | passed |
| 119a03a1 | fast |  | 18587 | 7 | 2,673,948 | passed |
| 119a03a1 | peak | 8,631,090 more events | 4269 | 6 | 147,947 | passed |
| 13729456 | broad |  | 19971 | 33 | 89,477 | passed |
| 13729456 | life | hastened, TLS, restored from an export | 9547 | 35 | 76,851 | passed |
| 13729456 | peak | 3,659,098 more events | 14816 | 4 | 66,164 | passed |
| 13729456 | clocks | random features | 21855 | 35 | 44,740 | passed |
| 13729456 | doors |  | 21972 | 25 | 239,108 | passed |
| f1dcdf3c | five |  | 13521 | 15 | 57,122 | passed |
| f1dcdf3c | clocks |  | 9564 | 14 | 29,028 | passed |
| f1dcdf3c | broad |  | 22638 | 12 | 59,058 | passed |
| f1dcdf3c | peak | 2,337,067 more events | 22072 | 3 | 69,979 | passed |
| f1dcdf3c | life | hastened, TLS, restored from an export | 28114 | 31 | 67,132 | passed |
| f1dcdf3c | laggard |  | 20605 | 8 | 181,680 | passed |
| f1dcdf3c | doors |  | 19784 | 5 | 183,121 | passed |
| f1dcdf3c | random | small files, TLS | 14878 | 23 | 45,694 | passed |
| f1dcdf3c | turns |  | 23 | 6 | 281,262 | passed |
| f1dcdf3c | overload |  | 9178 | 9 | 163,553 | passed. A node took 99 s to be ready |
| f1dcdf3c | upgrade |  | 10362 | 25 | 38,765 | passed |

That is 72 runs, 1,838 faults and commands, 14,095,940 requests and 106,949,771 checked values, without the unrecorded events of `peak`.
