# Taking the replica apart

**The problem.** `shard.Replica` had 234 methods in 47 files, and any of them could touch any field. The second engine replaces the request path and the
views, and must keep membership and recovery as they are. Nothing could be replaced, or tested, without the rest. The code also dropped its lock in the
middle of functions, to write, decode and pack, which a loop can't do.

**What was chosen.** One package for each job, under `internal/replica`, and a `Replica` that only wires them together.

- **The parts share a small struct, `core.Core`**, with the Raft group, the open files, the applied and saved indexes and the definitions. An interface for
  each part would have repeated the same ten getters seven times. Interfaces are kept for what gets replaced or faked: `core.Unlogged` for the request path,
  `views.Views` for the counts, and `membership.Owner`. Membership's tests run three members on real Raft groups with just those faked.
- **Each part owns its piece of the logged state, and its messages.** The pieces are embedded in one struct, so the stored JSON is the same.
- **Proofs of completeness stay in membership**, though they date the old engine's stale answers. They travel in beats, need only `Unlogged`, and exports and
  readiness rest on them too.
- **Raft's writer is a task, not a direct call.** The machine may ask for a save halfway through an entry, when the state and the applied index disagree.
  A task runs between entries, and lets the loop's other work join the same sync.
- **Replay reads a megabyte in a job and applies it on the loop**, in turns of 100 µs. Offers are packed in a job, and queued again if the leader or the
  tombstones changed meanwhile.

## The state was logged again after each forwarded row

The state has the definitions and all tombstones, and also the delivery cursors, which every forwarded row moves. With 8,000 tombstones, 60 small imports in
the simulator grew the log by 13.3 MB. Now they grow it by 0.5 MB.

| option | why not |
| --- | --- |
| keep the cursors in a record of their own | it changes the log's format |
| save only when delivery starts and when cursors are logged | still two whole states a second |
| on opening, assume that every later entry is owed | a follower would owe for ever, since a leader that is done logs nothing more |
| always replay from the state's index | on a shard without deliveries, that index can be very old |

So the state is saved when a delivery starts. While the saved state shows one under way, forwarded rows and logged cursors don't save it, and a replica that
opens it replays both from the entries. A save after a minute bounds that replay, and the log is pinned until then. A backfill's progress still saves the
state, about once a second while it runs.
