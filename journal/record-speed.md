# Cheaper records

**Problem.** In a profile of an aged node, editing and reading records took 1.7 µs an event, summing them in the two folds 1.2, and merging them 0.7. With `wide.yaml`'s 165 features an event touched about 73 records, 44 of them members.
And nobody had timed the newer kinds on busy keys.

No stored byte of the reference features changed. The microbenchmarks are `record.BenchmarkCountAndRead`, `BenchmarkMerge` and `counters.BenchmarkKinds`. Their figures are the least of several short runs on a busy machine, so compare them only along a row.

## The usual key

| ns, for the card's four features | before | one pass for any edit or merge | and a pass for the latest event |
| --- | --- | --- | --- |
| count and read a fresh key | 80 | 18 | 17 |
| its second event | 391 | 185 | 135 |
| a key with 40 events in 30 days | 267 | 263 | 152 |
| a hot key | 329 | 372 | 221 |
| merge one event into those 40, in another run | 1,209 | 314 | |
| the same into the hot key | 2,673 | 315 | |

- **An edit is a merge with a record of one event.** One loop does both. It copies the older entries as they are whenever the later part starts at or after the earlier's last bucket, and works out the reply's values as it goes.
- We expected that to halve the regular key's cost too, since it no longer decodes twice. **It gained nothing there**: the general loop cost what the second pass had. So the latest event of a plain shape has a loop of its own, which a test holds to the general one.
- A fold gathers a key's edits by bucket and encodes once (`record.Sum`), in place of rewriting the record for each. With the reference features `BenchmarkAnEvent` couldn't tell that from the noise: 3.0 to 4.7 µs before, and 3.1 to 3.6 after.
- A short cut through the calls that hash a key gained nothing, and was dropped. Over a third of finding an event's keys is the three scrambles of `Hash.Combine`. One would do, and save about 0.3 µs an event, but every stored key would change.

## Many features

Distinct features that differ only in their windows share each member's record, so `wide.yaml`'s 44 members are about a third as many. We first shared them whatever the filters. An erasure then flagged a feature whose filter the erased card had never passed, which a test caught.
A family also tests each of its filters once, and not once for each feature.

Two profiles of one node at 20,000 events/s, for 30 s on a busy machine, before and after these and the first changes above: the folds fell from 9.3 s to 5.2, and the workers from 12.1 to 10.6. The second run stored 11% more events.

On the quiet machine, `--cards 1000000 --duration 10s --cases go@60000` ran three times in turn on two commits:

| | p50, ms | p99, ms | a node's CPU, µs an event |
| --- | --- | --- | --- |
| without these changes | 0.92, 0.80, 0.77 | 3.31 on a starved host, 1.41, 1.25 | 55, 47, 45 |
| with them (bb995692) | 0.81, 0.77, 0.69 | 4.19, 4.67, 3.42 | 47, 41, 38 |

**That compares more than records**, since the second commit also had that hour's changes to threads. Its tail was traced to one of those: a busy client's polling goroutine kept Go from polling the network.

## Each kind on a busy key

One feature over 7 days, in µs to count an event and read it back. A busy key has an event each minute, in buckets of an hour. A fine one has one every 15 s, in buckets of a minute.

| | busy, before | after | fine, before | after |
| --- | --- | --- | --- | --- |
| count | 0.4 | 0.3 | 2.8 | 0.8 |
| `distinct` | 1.5 | 2.2 | 23.5 | 1.6 |
| `max` | 8.0 | 1.4 | 7.4 | 4.2 |
| `last_seen` | 11.7 | 2.2 | 9.1 | 3.3 |
| `stddev` with `exclude_current` | 1.4 | 2.5 | 14.1 | 3.7 |
| `sum` with `reset_on` | 86.8 | 2.5 | 95.8 | 2.7 |

A key with 1,000 events a second cost 0.2 to 0.5 µs in every kind, and 1.5 with resets.

- **Resets were slow by a mistake.** `Hash.Combine` adds its argument last, so consecutive steps had consecutive hashes, and piled up in the table. No test of values could see that.
- A record was paged only from 4 KiB, since a page's edit decoded all its buckets. A page is now edited like a short record, so paging starts at 1 KiB, and extremes have 12 buckets to a page. Records just over that size pay a little for it.
