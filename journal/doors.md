# Doors

**Problem.** A frame costs each replica about 13 µs, as much as three rows, and frames grow as coordinators times shards.
[Fuller flushes](full-frames.md) end where every gateway is full, and its calls still divide among so many shards that a frame has a row or two.

**Decision.** While a shard gets many thin frames, each goes to one of its nodes, which joins them. [The architecture](../docs/architecture.md#doors) has the rules.
