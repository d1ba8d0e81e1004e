# K66 and K72 to K77: tests that were weakened, skipped or missing

**Found** in the list of known bugs. Each was read again by somebody who hadn't written the change. K70 hid a fault, and has [its own file](K70-dead-caller-held-the-log.md).

| change | verdict |
| --- | --- |
| K72: `falsifyViews` first waits for the end of all calls | Kept. Its scenarios hold what a replica answers once a difference is found, and still check every such answer. That a wrong figure is served until then is K8, which `counters.LimitAWrongFigureIsServedUntilItIsCompared` shows for certain. Without the wait they would meet K8 by chance |
| K73: `ManyCopiesOfOneIDCostAboutWhatDistinctIDsDo` counted the simulated disk's allocations | Made strict: it uses real files. The worst of its three cases costs 2.74 times as much as distinct ids, where the simulated disk made that 2.37. The limit is still 3 |
| K74: the property test went from 100 seeds to 48 | It tries 100 again, and 6 on real threads, where it first had 4 |
| K74: `AnAppendAllocatesLittle` is left out under the race detector | Kept. With the detector `sync.Pool` drops what it is given at random, so the count isn't the product's. The ordinary step runs it |
| K75: `apply --no-wait` may say "Applied." | Kept. Which of the two is true depends on timing. The test checks that claim, and another holds both wordings against a server that stands still |
| K75: the fork scenarios send traffic until there are two groups | Kept. That only completes the scene, and no check changed |
| K75: a store is closed in good order before its restart | Both ends are tested now. The close is a check of its own, since it removes the files that the store believes it has given up. `ACrashAtAnyStepOfPublishingOpensWhole` holds that a crash leaves no file behind |
| K75: the metrics test sends more events | Kept. The check is the same, and a merge is the only background work that has to write at that priority |

## Tests that skipped

Six tests or helpers skipped without curl, DuckDB, a browser, a tmpfs or namespaces, and CI would have passed all the same. They now go through `needs`, which fails them where
`VELOCITY_TEST_EVERYTHING` is set. The benchmark's two tests fail without Redis or a second core.

## What no test held

| promise | test |
| --- | --- |
| The reply comes by its timeout | `sim.AReplyComesByItsTimeoutWhateverTheNodesDo`: within a millisecond of simulated time, with two nodes dead, frozen, cut off or on hung disks |
| A resume takes a few seconds | `sim.AShardResumesWithinSecondsOfItsNodesReturn` allows 5 s. It took up to 0.15 s after a power cut, and 1.9 s after an accepted risk, with a small log |
| A copied folder outlasts a power cut | `server.AFolderThatWasCopiedIntoPlaceIsOnTheDiskBeforeItsNodeServes` asks the kernel for a file's unwritten pages. Without the sync it failed 4 times of 5, since any other program's sync also writes them |
| `--memory` bounds the process | It has had tests since [the memory bound](stress-1-storage-3-4-memory-bound.md) was mended |

Simulated time leaves out the work itself.

## Idle CPU

The aim is 2% of a core, and a busy machine moves the figure by more than its margin. So `sim.AnIdleNodeDoesLittleWork` counts instead, over five minutes after some traffic.

| cluster | the busiest node's timers and jobs a second | frames a second |
| --- | --- | --- |
| 3 nodes, 1 shard | 96 | 22 |
| 3 nodes, 10 shards | 191 | 22 |
| 30 nodes, 10 shards | 160 | 57 |

It failed when replicas never rested, when they beat every 70 ms, and when an idle log was stamped every 10 s. It can't see what a turn costs, or the real loop and links.
In each of three real clusters with TLS and one shard, a node took 1.4 to 1.6% over 20 s, while all nine shared a core.

At first the idle disks seemed to change hundreds of times a minute. That followed the simulator's recompute interval of 0.3 or 3 s, by which replicas are compared. At the default it is under 100 in ten minutes for a shard.

## The unit, the image and the chart

Each one's exact command line and environment ran on three nodes, in network namespaces with the documented addresses and names. Each node was process 1 in a read-only root with only its own files,
an unprivileged user, no capabilities and 32 MiB of `/dev/shm`. The unit's nodes had a seccomp filter of `@system-service` that kills. The binary was built from only what `Dockerfile.dockerignore` lets in.

Nothing was broken. A lone node passed `/healthz` and failed `/readyz`, SIGTERM drained a node in 5 s with exit code 0, and the count was right after a restart and after two kills.
`status`, `import --timezone` and `export` worked inside the image's root. `deploy.TheUnitsAndTheImagesCommandsMakeACluster` and `deploy.TheChartsPodsPassTheirProbes` keep the start and the probes, with other paths and ports.
They failed with a bad value in `node.yaml`, and with the pod's key mounted elsewhere.

**What is left.** systemd, a container runtime and a kubelet have still started nothing. So the unit's other restrictions and limits, cgroups, the cluster's DNS and real volumes are untried.
