# A probe for routing

With two nodes of three down, the third answered `stale` when asked, but failed `/readyz`. So a load balancer sent it nobody, in the very outage that `stale` is for.

| option | |
| --- | --- |
| Let `/readyz` pass without a majority | A node can't tell that from being cut off. `/readyz` promises that it has caught up, which paces restarts, and the fault test checks that on a node that is cut off |
| Pass only if peers' ports refuse connections | Covers killed processes, and not lost machines |
| Route by `/healthz` | Sends callers to nodes that are stopping or have yet to find their cluster |
| **A second probe, `/routez`** | Ready, or has been ready and now sees no majority |

Kubernetes has one probe for routing and for pacing, and the chart now gives it `/routez`. That is why the node must have been ready: one that has just started sees no majority either, and would let a rolling update go on.
The cost: a node that is cut off from its peers, but not from the balancer, keeps its callers and flags their answers. A balancer that falls back on all nodes does better with `/readyz`.

## The disruption budget

That let the budget count a cut-off node as ready, so a drain could evict a second one and take the majority.

| option | |
| --- | --- |
| Probe `/readyz`, and have the Service include pods that aren't ready | Sends callers to dead and starting nodes |
| A stopping node waits until it can be spared | Only for its grace period, after which it is killed |
| Route through a tier of proxies | Adds 0.4 ms to every call |
| **One more pod in the budget, which is ready only while every node passes `/readyz`** | Chosen. It is `velocity sentinel`, needs no token, and is on no call's path |

The budget needs all but one of those pods, so it allows an eviction only while the cluster is whole. A pod that isn't ready may always go, as the one that was down could before.
The sentinel's command line is tested as a plain process. The budget's arithmetic follows Kubernetes' documentation, and has never run under it.
