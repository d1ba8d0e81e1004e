# Changing features: when is a new counter whole?

**Problem.** A new feature may have a new key, so its history lies in other shards' logs. Coordinators choose an event's keys, and
any number of them may still use the old definitions. The feature may say `ok` only when every acknowledged event is on its key, on
whichever replicas answer. `internal/replica/rollout/report.go` and `fence.go` describe the steps; this is why each is there.

## Decisions

**Old writers are refused, and upgrade themselves.** Accepting old writes for good and forwarding them from the log needs no
refusal, but an acknowledged event would reach its new key later than its acknowledgement, so the feature could never be `ok`.
The client, not the node, encodes the call again, because only it still has the IP that a new `network` field needs.

**Each seat writes a marker after the fence.** The first idea was to reuse the proofs that date stale answers. That fails on paper:
the majority that has the fence and the majority that gave proofs can differ, and a write can pass between them.

**The courier upgrades what it forwards.** An unacknowledged event, or an import, can reach a log under old definitions at any later
time. Such rows are all marked Forward, so upgrading them there needs no fence for imports, and a running import survives a change.
For the same reason the backfill reads Forward rows as well as Home rows.

**Ready is a definitions version of its own.** A flag in the map would do only if every replica had applied the backfill's rows,
which nobody holds as pending. Replicas already refuse a call whose version they haven't applied, and that version is logged after the
rows. This also covers stale answers from a single replica that was cut off during the backfill.

**Fields and event types are never removed.** Refusing them would break old callers, and the cost is a limit of 64 over a cluster's life.

**Idle clients ask for the map four times a second.** A request with an unknown name fails in the client, so it would never bring
the map that knows the name.

**Backfill rows wait 75 ms at the receiving leader.** Logged as they came, 36 shards offering to each other made about 90 more
writes a second on every log. That was the suspect, and batching them removed most of the cost:

| 2.1 to 2.5 million events backfilled, under 10,000 checked requests a second | p50 before → during | p99 of the median second |
| --- | --- | --- |
| each offer logged at once (one run) | 1.4 → 3.2 ms | 6 → 14 ms |
| offers gathered (two runs) | 1.1 → 1.2 ms | 3 → 6 ms |

Three nodes and 36 shards shared a 32-core machine and its one disk with other heavy work, more of it during the first row, so
the tails are rough. No answer was flagged or wrong. `features apply` took 2.9 s over 100,000 events and 9.2 to 9.5 s over these.
About 2.4 s of that is the steps, which a change with nothing to backfill takes too, and the rest is the pace.

## Bug: slow offers were never heard

On two starved cores, a backfill and an import once didn't end in 90 s. Three tries with real processes on two cores, overloaded and with nodes
paused in turn, were only slow: at most 11 s for the backfill and 29 s for the import. The simulator then showed a cliff, when each urgent job was
made to wait for a core:

| wait for a core, ms | 50 | 110 | 140 | 300 | 600 |
| --- | --- | --- | --- | --- | --- |
| the change took, before | 3.0 s | 4.0 s | over 300 s | over 300 s | not run |
| after | 3.0 s | 4.0 s | 6.0 s | 9.0 s | 27 s |

An offer had 1 s to be taken. One that took longer was logged all the same, but its answer was ignored and it was sent again, for as long as the
cores were starved. Couriers did likewise, and an import that crosses a change of features waits for them: it failed from a wait of 300 ms. Reads were right throughout.

A node now notes how long each shard's last offer took, also if that was too long, and gives the next twice that, up to a minute. Doubling the timeout
after each failure would have been shorter to write, but would slow the recovery from every outage, where offers are lost and not late.

The first bound was 10 s. Simulated nodes of 256 KiB, which wait for a recompute after a few entries, failed to recover in 10 of about 170 seeds with no
such patience, in 2 of 200 with that bound, and in none of 400 with a minute. Forgetting a shard's time whenever an offer expired failed 10 of 80.
The price is that an offer that is lost just after a slow spell is repeated as late.

## Does the simulator see these mistakes?

It changes features during its faults in ways that keep their values, so its ledger checks the backfilled ones. Each rule was removed
in turn, with three seats:

| removed | seeds that failed |
| --- | --- |
| the fence | 10 of the first 83 |
| the courier's upgrade | 12 of the first 88 |
| reading Forward rows | 4 of 250 |
| refusing the ready version until it is applied | no wrong value in 250, so it has a scripted test |
| draining before a marker | 2 of 250 |
| markers from a majority, not one | 2 of 250 |

At first, 200 seeds caught the courier's upgrade once, and neither rule about markers. Callers learned the new map too quickly,
so now some never do.

With every rule in place, 400 seeds with three seats and 400 with five seats and moves pass.
