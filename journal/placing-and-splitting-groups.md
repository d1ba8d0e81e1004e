# Placing a combined key, and keeping its short window apart

## The problems

**Rows.** An event of the reference features has five keys. On 30 nodes they fall on 4.1 of the ten shards, which with three replicas is 12.3 rows. Profiles put a row at 4.6 µs of a replica's CPU, and a further key in it at 1.3.
One of the five is the pair of device and merchant, and the event has a row on its device's shard anyway.

**Records.** `device_merchant_events_10m` counts auths and logins, and `device_merchant_auths_7d` only auths. They shared a record, which is kept for its longest window.
So every login, 73% of all events, made a record for a week, and loaded any that the disk had, to read ten minutes of it. By arithmetic that is 24 billion pairs at Tallowmere, where 7 billion are needed.
No benchmark showed it: the deep state has no pairs, and the manual's sizing had counted only those of auths.

Both are matters of how features form groups, and a group never changes. So both need a way to move a feature while it answers.

## Placement

| option | verdict |
| --- | --- |
| Make a row for another shard's key cheaper | On paper 3.3 µs from 4.6, for a second kind of log file. Its ids, its durability and its packing remain. Not built |
| Place every combined key by its first field | A prototype did, and took 12.15 rows to 10.31. But `by: [merchant, device]` would put a large merchant on one shard, and every existing cluster would move |
| **The feature file names the field** | Chosen |

`Group.Route` was both the hash that places a key and the one under which it is stored. It is now only the first, so routing, resharding, coverage, `explain`, the audit, imports and restores followed with no change.
Two callers had used it to tell keys apart, `top` and the export of buckets by id prefix. They would have merged all the pairs of a device.

Thirty nodes as processes, 20,000 events of the everyday mix, three runs each in turn. Rows are the copies that all replicas recomputed. All answers were `ok` and right, and the audits clean.

| | rows an event | bytes of log an event, before packing | busiest shard against the mean |
| --- | --- | --- | --- |
| before | 12.34, 12.33, 12.30 | 1,523, 1,528, 1,537 | 1.01 to 1.03 |
| with `place_by: device` | 10.36, 10.40, 10.33 | 1,355, 1,341, 1,338 | 1.02 to 1.03 |

Four independent keys on ten shards give 10.32. The split below changes no row, since both groups are on one shard. A busy device now brings its pairs to its shard, but it had a row there for each event already.

### Clients of 0.5

Such a client drops `place_by` from the map, and would send pairs to the wrong shards, which would answer `ok` with low counts.

| option | verdict |
| --- | --- |
| Refuse its direct links | It has no rule to fall back on its relay. It would wait for those links until its calls timed out |
| Make all of them relay from cluster version 3 on | It slows every busy client at `upgrade finish`, also where nothing is placed |
| **Tell it that it may not hash, once the features need that** | Chosen. It then relays plain calls, as for a token with a lesser role |

That is only for service. For safety a replica declines that release's frames under any definitions with a placed group. It goes by its own log, since the node's map may be older or newer than that.
A generator of 0.5 sent 20,000 events/s through `upgrade finish` and a change of `place_by`, on four crowded cores. With only the declining, 72.5% of answers were `ok`.
With both, 100% were in one run, and 96.8% in another, where the cores were full and the generator fell behind. None was wrong in any.

## The split

| option | verdict |
| --- | --- |
| Let a record expire by the windows that have counts | It saves the room, but a login still loads its pair's week. Not built |
| Keep apart any two features with such windows and types | The prototype's rule. It also parts a short window from a long one where a third feature keeps logins for a week anyway |
| **Keep apart if some type counts only in windows 24 times shorter than the group's longest** | Chosen, for keys of several fields |

Keys of one field recur and stay in RAM, so a second record would only cost them. The ratio of 24 is the prototype's, and wasn't tuned.

More groups could exhaust the 64 slots, and a file that 0.5 takes must still be taken. So windows are kept apart only while that leaves 16 slots free.
At first an addition heeded no such bound, so features that came one at a time stayed apart until no slot was left.

The slots that a split has taken aren't given back, so a later file that 0.5 would take can still be refused near 64 groups. That misses the aim. A slot can't mean two groups in neighbouring versions,
so a change that needs those slots would first have to wait for a backfill that joins the groups again. That wasn't built.

One node imported 3 million events, with pairs drawn as in the everyday mix from 5,400 devices, which is the same number of events for each device as Tallowmere has in a week.
It was restarted, and then took 20,000 more. Each figure is from one run.

| | together | apart | founded by 0.5, and regrouped |
| --- | --- | --- | --- |
| keys on disk | 2,385,398 | 706,869 | 3,138,290 until the old ones are merged away |
| runs and id files, MB | 90 | 51 | 140, likewise |
| keys in RAM after the restart | 212,804 | 41,219 | 41,219 |
| loads from the disk for 100 events | 8.3 | 1.9 | 2.0 |

Every auth's value of the long window was checked, and right. The regrouping took 7 s.

An auth now touches one more record. On the deep state with 10 million cards, one calm pair of 20 s runs gave 12.0 µs of a node's CPU an event with the split, and 12.4 without. Runs repeat to about 8%, so no cost showed.
That state has no pairs, so it shows no gain either.

**My first try showed a third of the gain in keys:** 1.04 million against 0.71. An import gives no row to an event that is past its window and id memory, so it left out the logins of six days, which live traffic would have kept.
The table's run therefore has windows of 1 minute and 23 hours, and a history of 21 hours.

## One mechanism for both

[Understudies](regrouping.md) already moved features with no flag, but only within an operator's change. Now a feature has the `place_by` that the file asks for, and its group the one that it has.
A group is a **misfit** if the two differ, or if its windows should be apart. The control shard's leader replaces misfits whenever the cluster is idle. `features apply` only records the wish, and waits.

| option | verdict |
| --- | --- |
| Take a new `place_by` for a changed feature | It is `unavailable` for the whole backfill |
| Move only the short window, and stop sending logins to the old group | It reads one day of the log, and not fourteen. But a group would change, and placement would need a mechanism of its own. Not built |
| Keep an understudy that lacks history, until time makes it whole | Every rule that opens or closes a gap would have to know of it. Not built |
| **Begin only once the understudies are sure to be whole** | Chosen. A backfill that finds less log than was known records that, so the next waits |

The earlier entry rejected regrouping unasked, as hours of backfill for one record an event. Here it saves two thirds of all keys, so it is worth them. What a long backfill holds up then matters:

- **A new rule** would have waited for it, since a change restarts the backfill for all that is unfilled. A change now drops the automatic understudies, and they start again afterwards.
- **Gaps.** I missed these at first. No gap could be noted during any backfill, and a standby repeats its source's gaps with the rounds that it restores, so it could have stood still for hours. So could `accept-loss`.
  A regrouping begins only when all gaps are in force, so those now pass at once, and a new gap puts it off.
- **Resharding** still waits.

Groups from before an accepted risk never move, as before. The map doesn't date every risk, so it can't tell when their windows have passed it.

## The limit on attempts, which I broke

Understudies had only ever been on their feature's shard, where one row counts on both groups at once. On another shard, an attempt under the old definitions read the old group, one under the new read the new group, and both saw 1, also with `strict`.
[A resharding](resharding.md) has the same problem, and I hadn't carried its rule over. The simulator checks the limit, but 280 seeds of the new kinds passed. One failed after an unrelated change had shifted the timing.
Three staged scenes then failed at once: two attempts that overlap, one that only the old shard has stored, and one that reaches only the new shard.

| option | verdict |
| --- | --- |
| Refuse the old definitions before anyone uses the new | Calls are flagged in between |
| A version of its own in which writes read both sides, before the switch | It would work, but the version of the switch keeps and fences the old group already |
| **In the version of the switch, writes read both groups and keep the greater count. It ends once the shards have delivered** | Chosen. Neighbouring versions share a side, and the next finds every earlier attempt in the new group |

Both groups were answering such a write anyway, so it costs no frame. If the old group doesn't answer, the value is `stale`. Its shard is needed for the event to be stored in any case.

Its siblings:

- **A changed or re-added feature** is flagged until its backfill ends, and that brings every drained event, acknowledged or not. So no `ok` attempt is on both sides.
- **A read** after the switch may lack an unacknowledged event that one before it counted. The promises allow that, as in a resharding.
- **An operator's change** during the switch keeps both groups until its own backfill ends.
- **An accepted risk** during the switch gives up the old group, so the feature is counted afresh, and flagged meanwhile. Those definitions also fence off the version of the switch.
  At first they didn't, and a staged scene had a third attempt see 2, as `ok`: the old shard had logged them and said that its group was gone, as at the end of any switch, while the new shard answered alone.

## Tests

The simulator's `regroup` kinds begin with the groups of 0.5, and change placements among faults, an erasure, reshardings, accepted risks, demotions and the upgrade. Nine planted flaws are caught.
Backups and restores aren't in the simulator, so `testing/compat` has them on real processes, with the binary of 0.5 and its proxy.
