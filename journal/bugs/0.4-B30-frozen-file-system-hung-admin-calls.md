# A frozen file system hung a node's admin calls

**Found** in the list of known bugs, as what [the fix for probes](K32-probes-hung-on-a-frozen-disk.md) left.

**How it showed.** We froze a real ext4 under one node of three. `status` through it failed after 10 s, and `top`, `recompute`, `audit`, `explain`, `export` and `erase` hadn't ended after 35 s. Nor had an export through a sound node.

**Cause.** The loop waits in a write, and operators' calls wait for the loop. Other nodes ended their waits only if `/healthz` fell silent, which needs no loop.

**Fix.**

- An operator's call first waits up to 4 s for the loop. Otherwise the node declines it, as one without a current map does, and the command goes on through another.
- A node that waits for another's part of an action asks for its status each second, in place of `/healthz`.

In the same scene every command now ends, about 4 s later through the frozen node than through another.

**Not taken.** A deadline in each wait for the loop: the step would still run at the thaw, after its caller had been told that it failed.

**What stays.** The node's replicas are silent until the thaw, and a call that it had already begun waits until then, both as on a paused node.

**Cost.** A turn of the loop for each admin call and each chunk of an import. A node whose starved loop takes over 4 s declines too.

**Tests.** `server.ANodeWhoseLoopIsHeldUpDeclinesOperatorsCalls` and `admin.AnActionGivesUpANodeThatIsAliveButWhoseLoopIsHeldUp` got no answer without their fixes.
