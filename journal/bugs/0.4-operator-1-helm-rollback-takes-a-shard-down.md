# `helm rollback` after a growth took a shard down

**Found** by reading Helm's source, and shown with plain processes in place of pods. Going back from six nodes to three stopped three at once, with their shard.

**Cause.** The Job that moves keys away was only a `pre-upgrade` hook. A rollback runs the hooks that were stored with its target, and most revisions had none.

**Fix.** Every revision has a `pre-rollback` Job. It can't know at rendering whether it will delete pods, and a rollback may be what mends a broken cluster, so it mustn't always need one.
It therefore looks up the name of the first pod past its own number, and passes if there is none. Otherwise it removes those nodes. A revision without an admin token fails there, which stops the rollback.

Reading the StatefulSet's size instead would need a service account and a client for Kubernetes.

**Left.** Revisions that earlier charts stored have no hook. A pod that is pending has no name, which [was fixed later](0.4-tools-3-rollback-hook-passes-if-one-pod-is-pending.md). None of this has run under Kubernetes.

**Tests.** The test of growing and shrinking in `deploy/run_test.go` runs both hooks on real nodes, and `deploy.ARollbackThatDeletesNoPodNeedsNoCluster`.
