# `velocity dev` waited without a word

**Found by** the test of callers.

**How it showed.** After a copy of its folder had been run, `dev` printed "Starting 3 nodes" and nothing more.

**Cause.** The nodes rightly waited for `accept-risk`. The command only polled `/readyz`, which gives no reason.

**Fix.** After five seconds it prints what `velocity status` says of the shards, and again whenever that changes. It doesn't exit, since `accept-risk` needs the nodes running.

**Cost.** None.

**Test.** `velocity.DevSaysWhatItsNodesWaitFor`.
