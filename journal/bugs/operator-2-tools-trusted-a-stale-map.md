# Tools trusted the map of the node that they asked (operator-2)

**Found by** an earlier tester. Through a node that had been paused during an erasure, a backup lacked the tombstone, and `erase --wait` exited 0 with "0 stored". A removed node did the same for good.
A later tester found the twin on the write path: `features apply` back to the former file, and `node undrain`, exited 0 and changed nothing.

**Cause.** Every route read the node's own map. A change counted as made once that map showed it, so a control seat that had missed a change took its undoing for done.

**Fix.** Package `ops/current` is the one source of a map for tools. A control replica proves itself complete, as data replicas do for an export, and names its map's version. The asked node waits until it has that version.
`ChangeMap` gives success or a refusal only after the same proof. A node without one declines and names others, and the client asks those.
If the control shard has no majority, `export`, `explain`, `audit`, `recompute` and an erasure's preview take the proof from every data shard. `status`, `accept-risk` and `GET /v1/admin/map` take none.

**Wrong guesses.** The proof of completeness alone doesn't do for the control shard. It covers what a majority has applied, and a committed entry may so far be applied on one replica only.
So a version is named only once a majority has saved it. A read through the log would have needed neither step, but it would write to a log that is never trimmed, on every poll of `erase --wait`.
A proof before each proposal was dropped too: a change that commits needs none, and it would have kept an operator from changing a map that Raft can still commit.

**Cost.** A change of the map waits for a majority to save it. In one run an erasure's took 0.3 s. `import`, `accept-loss`, `features diff` and `erase` without arguments now need a control majority, and try for 10 s or `--wait`.

**Tests.** `velocity.ANodeThatHasMissedChangesVouchesForNothing` and `admin.AToolLeavesANodeWhoseMapIsOld` fail without the proof. `velocity.DataCanBeReadWhileTheControlShardHasNoMajority` holds the way around the control shard.
`sim.AProvenMapIsNeverOlderThanAnEarlierOne` has random faults, and passed 400 seeds even without the wait for a majority's save. `sim.AChangeThatIsConfirmedIsInEveryLaterProof` cuts the leader off
at the moment that it confirms, and does fail without it.
