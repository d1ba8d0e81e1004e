# Nodes are still throttled under a CPU quota

**Found** in the list of known bugs, from [the work on quotas](../cpu-quota.md).

**How it shows.** Under a quota of four cores, the kernel still stops a busy node. One run had a stall of about a second, whose cause wasn't found.

**Cause.** Background jobs rest near the quota, but requests alone can pass it. A node reads the quota only at its start.

**Not fixed.** Nothing was tried in this release. [The manual](../../docs/deploy.md#cores-and-cpu-quotas) advises against a quota, and says both.

**Test.** Only the benchmark's case `quota`.
