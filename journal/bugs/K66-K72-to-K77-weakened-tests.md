# K66 and K72 to K77: tests that were weakened, skipped or missing

**Found** in the list of known bugs. Each was read again by somebody who hadn't written the change. K70 hid a fault, and has [its own file](K70-dead-caller-held-the-log.md).

| change | verdict |
| --- | --- |
| K72: `falsifyViews` first waits for the end of all calls | Kept. Its scenarios hold what a replica answers once a difference is found, and still check every such answer. That a wrong figure is served until then is K8, which `counters.KnownBugAWrongFigureIsServedUntilItIsCompared` shows for certain. Without the wait they would meet K8 by chance |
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

Simulated time leaves out the work itself. Idle CPU still has no test: the aim is 2%, nodes [took 1.7 to 2.4%](../loop.md#idle-cost), and a busy machine moves that by more than the difference.
Nothing runs the systemd unit, the image or the chart, which need systemd, a container runtime and Kubernetes.
