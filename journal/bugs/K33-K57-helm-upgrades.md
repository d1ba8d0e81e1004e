# K33, K57: `helm upgrade` took out a second pod, and added pods that never became ready

**Found** in the list of known bugs. Neither had been run. We ran Kubernetes 1.34's API server with its StatefulSet and disruption controllers, and set the pods' readiness by hand. No container ran.

## A second pod

**How it showed.** With pod 0 of three not ready, `helm upgrade` replaced pod 2 at once, which left one.

**Cause.** The pods need the `Parallel` policy, since none is ready before its peers run. Under it, a rolling update starts from the last pod whatever the state of the others.
It deletes pods, and only an eviction asks the disruption budget. The chart and the manual both took the budget to cover upgrades.

| option | outcome |
| --- | --- |
| `OrderedReady` | Impossible: the first pod would wait for the others for good |
| Refuse an upgrade while a pod is down | Not built: it misses a pod that fails during the roll, and blocks the upgrade that would mend one |
| **`OnDelete`, and evict the pods in turn** | Chosen. Helm prints the loop. In our run each eviction was refused until the pod before was ready |

**What went wrong first.** Helm 4 couldn't upgrade a release of the earlier chart. The API server had given it a default `rollingUpdate`, which `OnDelete` forbids, and a server-side apply leaves that, even against a `null`.
A client-side upgrade clears it. So the manual has one `kubectl patch` for such releases. After it, upgrades and a rollback worked.

**Cost.** An upgrade takes a second command, and the pods keep their old settings until it is run.

**Test.** `deploy.AnUpgradeTakesNoPodOutWhileAnotherIsDown` failed before. It checks only the rendered strategy, not the controllers.

## Added pods

**Cause.** A cluster takes its members from `--peers` once. A later pod is named in the flag and not in the map, and the chart gives it no `--join`.

**Fix.** The chart looks up the installed StatefulSet, and refuses more `nodes` than it was installed with, saying why. An annotation keeps that number, so lowering `nodes` can be undone.
Its `replicas` wouldn't do, since an operator may have scaled it to 0.

**Test.** `deploy.AnUpgradeRefusesPodsThatCouldNeverJoin` runs Helm against a stand-in for the API server. The earlier chart took the change.

**What stays.** A tool that only renders the chart can't look anything up, and gets no refusal. And nodes that join add no capacity unless the cluster has spare shards, since shards don't split.
